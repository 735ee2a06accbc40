# A large `COPY` does not outlast a store's outage of 50 s

Broken promise. Fixed.

**How it showed.** The store was killed while a file was half uploaded, and started again 50 s later. The `COPY` failed with
XX001, though writes wait for two minutes.

**Cause.** A store dropped uploads that were 45 s old by the time of day. So it counted its own absence against them, and any jump
of its clock.

**Fix.** It counts its own rounds of tidying, and drops an upload only some time after others have reached it while a touch was
overdue. Counting only the rounds that had a request failed, since an idle coordinator asks just twice a minute. A writer that alone
was cut off for over 30 s still lost its upload, and a stranger's request counted as having reached the store. Now only signed requests count, and the upload
of a table's file is kept for 15 minutes. A dead writer's parts still go at once: our stores list their uploads, and the sweeper aborts them as it does on S3.

**Cost.** The sweeper makes one more request of each store in a pass that looks at a folder. An upload's folder holds its key.

**Test.** `crates/store/tests/store/uploads.rs`, `an_upload_is_not_taken_for_abandoned_by_the_time_of_day`, and the last three tests of `tests/test_store.py`

**Found by** the outside review of 5eb2023.
