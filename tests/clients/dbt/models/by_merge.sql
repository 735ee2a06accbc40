{{ config(materialized='incremental', incremental_strategy='merge', unique_key='id') }}
select id, status from {{ ref('as_view') }} {% if is_incremental() %} where id > 1 {% endif %}
