# Two tests use one name in the shared cluster

Broken promise. Fixed.

**How it showed.** A test of `pg_index` failed whenever its process had already run a test of loading. Which process runs which tests, and in what order, differs from run to run.

**Cause.** Both created a table `indexed`, and the test of loading keeps its own.

**Fix.** The test of `pg_index` uses another name.

**Test.** `tests/clients/test_catalog_views.py::test_the_options_of_an_index_are_an_int2vector`

**Found by** a developer, running all the tests of the shared cluster in one process, forwards and backwards.
