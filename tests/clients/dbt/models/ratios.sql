{{ config(materialized='table') }}
select id, status, id / 7.0 as share, id::numeric / length(status) as rate, avg(id * 3000000000000000000) over () as mean
from {{ ref('parcels') }}
