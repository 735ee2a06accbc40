SELECT status, count(*) AS orders, sum(quoted_amount) AS quoted
FROM orders
WHERE customer_id = {customer} AND ordered_at BETWEEN TIMESTAMP '{day}' - INTERVAL '30 days' AND TIMESTAMP '{day}'
GROUP BY status
ORDER BY status
