# `string_agg` over a large union of sorted branches is refused memory

Broken promise. Fixed.

**How it showed.** 53200 on a worker of 512 MiB for a result of 8 MB, from four sorted branches of 300,000 rows. It had been answered, though in
another order, before `UNION ALL` kept the order of its branches.

**Cause.** Each collected row now carries the union's sort keys. They were counted four times, like the arguments, though they are never decoded.
Finishing also took more than it had to: 48 bytes to point at each row, and all arguments decoded at once.

**Fix.** Keys count as what they take. A pointer to a row has 16 bytes, a large group grows by an eighth at a time, and texts are decoded in chunks
as they are joined. So `string_agg` also takes larger groups than it ever did, with or without an order.

**Test.** `tests/test_aggregates.py::test_texts_are_joined_in_the_order_of_a_large_union_of_sorted_branches`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
