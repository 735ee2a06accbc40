{{ config(materialized='table') }}
select id, status from {{ ref('parcels') }}
