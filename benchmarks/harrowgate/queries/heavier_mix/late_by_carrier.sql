SELECT o.carrier_id, count(*) AS delivered, count(*) FILTER (WHERE e.occurred_at > o.promised_at) AS late
FROM events e
JOIN orders o ON o.order_id = e.order_id
WHERE e.event_type = 'delivered' AND e.occurred_at BETWEEN TIMESTAMP '{day}' - INTERVAL '30 days' AND TIMESTAMP '{day}'
  AND o.origin_depot_id = {depot} AND o.ordered_at BETWEEN TIMESTAMP '{day}' - INTERVAL '37 days' AND TIMESTAMP '{day}'
GROUP BY o.carrier_id
ORDER BY o.carrier_id
