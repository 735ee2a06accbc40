# A large `COPY` does not outlast a store's outage of 50 s

Broken promise. Partly fixed.

**How it showed.** The store was killed while a file was half uploaded, and started again 50 s later. The `COPY` failed with
XX001, though writes wait for two minutes.

**Cause.** A store dropped uploads that were 45 s old by the time of day. So it counted its own absence against them, and any jump
of its clock.

**Fix.** It counts its own rounds of tidying, and drops an upload only some time after others have reached it while a touch was
overdue. Counting only the rounds that had a request failed, since an idle coordinator asks just twice a minute. Allowing more
than the writers' two minutes would keep a dead writer's parts past the 60 s that are promised. So a writer that alone is cut off
or paused for over 30 s still loses its upload.

**Test.** `crates/store/tests/store/uploads.rs`, `an_upload_is_not_taken_for_abandoned_by_the_time_of_day`

What is left is in `tests/known_issues/test_disks.py`. To close it, the coordinator would have to list and abort uploads on our stores, as it does on S3.
