# A load that was saved fails plainly if a proxy answers its commit

Lost data. Fixed.

**How it showed.** A load balancer's 504 gave a plain error, so the load was repeated.

**Cause.** Any answer was taken for the coordinator's.

**Fix.** Only an error in the coordinator's own form is believed. Any other says that the load may have been saved.

**Test.** `tests/test_loading.py::test_a_load_says_that_it_may_have_been_saved_if_a_proxy_answers_its_commit`

**Found by** the outside review of 5eb2023.
