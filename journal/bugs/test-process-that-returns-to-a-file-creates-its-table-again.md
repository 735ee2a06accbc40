# A test process that returns to a file creates its table again

Broken promise. Fixed.

**How it showed.** With a test of another file run between two tests of long inputs, the second failed, since its table already existed. A process that takes over tests from a busier one can run them in that order.

**Cause.** The table lasts as long as the shared cluster, but the fixture that creates it lasted only until the process left the file.

**Fix.** The fixture lasts as long as the cluster.

**Test.** `tests/test_long_inputs.py::test_a_limit_ends_a_huge_series`

**Found by** a developer, reading the tests.
