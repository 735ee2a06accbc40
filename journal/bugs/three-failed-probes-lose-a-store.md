# A bucket that fails a few of its requests now and then counts as lost

False alarm. Fixed.

**How it showed.** `test_errors_and_cut_answers_cost_no_attempt` failed once under load: a worker logged "cannot reach a store".

**Cause.** Read, since that run was not repeated. A check sent three probes, and an idle worker hears nothing else from the store. With 11% of the
requests failed or cut, all three fail in one check of 750. Under load it is more, since the third has only 0.6 s.

**Fix.** A probe that fails is sent again after 0.1 s, so a check has 18 tries in the same 2 s. Counting a 500 as an answer was not chosen: a
gateway with nothing behind it says that too. A store that is wholly silent for 2 s still counts as lost.

**Cost.** Six times as many probes go to a store that refuses them, and it is found lost 0.5 s later.

**Test.** `a_store_that_fails_a_few_probes_in_a_row_is_not_lost` in `crates/store`.

**Found by** a run of the whole test suite.
