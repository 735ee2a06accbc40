SELECT order_id, customer_id, service_level FROM orders WHERE tracking_ref = '{tracking_ref}' ORDER BY order_id
