{{ config(materialized='incremental', incremental_strategy='merge', unique_key='id', on_schema_change='fail') }}
select id, status, share * rate as product, mean * share as weighted, 1 - sum(share / 3) over () as rest
from {{ ref('ratios') }}
