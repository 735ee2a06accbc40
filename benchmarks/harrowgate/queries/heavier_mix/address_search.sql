SELECT tracking_ref, consignee_address, ordered_at
FROM orders
WHERE consignee_address LIKE '%Harbour Road, unit {unit}%'
  AND ordered_at BETWEEN TIMESTAMP '{day}' - INTERVAL '30 days' AND TIMESTAMP '{day}'
ORDER BY ordered_at DESC, tracking_ref
LIMIT 50
