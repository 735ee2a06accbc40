select id, status from {{ ref('parcels') }}
