# A test of a cut-off coordinator expects one messenger of two (ci2)

**Found by** CI at 8ec91400: `test_one_that_is_cut_off_from_the_store_is_told_by_its_successor[1]` waited 60 s for a line in the old coordinator's log.

**Cause.** It failed once in 120 runs on three busy cores, and that run's logs show why. A successor calls the old coordinator and its workers at the same time.
The worker heard first, registered again 10 ms later, and showed the old coordinator epoch 2. That one closed its port and exited, as it should, before the successor's own call was through.
The product was right. The test took one of two right orders for the only one.

**Fix.** The test has three cases now. The first is set up as before, and takes either messenger. A new one puts a firewall between the successor and the old worker, so that only the direct call can bring the news, and demands it.
The case of two takeovers has no worker, and is unchanged. No limit changed.
