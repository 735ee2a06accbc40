{% snapshot history_of_ratios %}
{{ config(unique_key='id', strategy='check', check_cols=['share', 'status']) }}
select id, status, id / 7.0 as share, share * rate as product from {{ ref('ratios') }}
{% endsnapshot %}
