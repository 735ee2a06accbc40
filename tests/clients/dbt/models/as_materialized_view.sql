{{ config(materialized='materialized_view') }}
select id, status from {{ ref('parcels') }}
