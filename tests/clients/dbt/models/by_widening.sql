{{ config(materialized='incremental', incremental_strategy='append') }}
select id, cast(status as varchar({{ 9 if is_incremental() else 4 }})) as status from {{ ref('as_view') }}
{% if is_incremental() %} where id > 1 {% endif %}
