# Whoever made an attached schema owns any later one of its name

Security hole. Fixed.

**How it showed.** A user with only `CREATE` on an attached catalog made a schema. Another engine dropped it and made its own of that name. The user could
read, fill and drop the tables in that one.

**Cause.** The owner of an attached schema was recorded by its name alone, because Iceberg gives a namespace no UUID.

**Fix.** We give it one, as the property `crossdock_uuid`. The schema's rights end when a statement finds one of that name without it.

**Cost.** One more request for each table that a statement uses in such a schema. In a catalog that does not keep the property, the schema gets no owner, and the statement warns of that.

**Test.** `tests/test_attached_faults.py::test_a_schema_that_another_engine_makes_again_is_not_its_first_makers`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
