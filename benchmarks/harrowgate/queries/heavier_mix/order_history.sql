SELECT event_id, occurred_at, event_type, depot_id
FROM events
WHERE order_id = {order_id}
ORDER BY occurred_at, event_id
LIMIT 100
