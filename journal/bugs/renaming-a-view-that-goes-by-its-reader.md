# A writer renames a view that goes by `current_user` into the way of an administrator's job

Security hole. Fixed.

**How it showed.** An administrator's view showed each user their own rows of the audit trail. A writer could give it the name of the source that a job
copies into an open table, and the job would store the administrator's rows.

**Cause.** A rename was refused if the view read a system table that shows each user their own part. It did not ask whether the view does that itself.

**Fix.** A rename now goes through the same check as a user's own view in a job, which binds the view to find out.

**Cost.** If a view hides something from a user, and no longer binds, that user cannot rename it.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_writer_does_not_rename_a_view_that_goes_by_its_reader_into_a_jobs_way`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
