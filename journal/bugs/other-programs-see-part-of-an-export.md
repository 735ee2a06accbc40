# Other programs can see a part of an export to a folder

Broken promise. Open.

**How it showed.** While the winners' files are copied into place, a program that lists the folder finds some of them. If the export then
fails, they stay until they are cleaned up. Another Crossdock cluster is such a program, and so can also export to the same empty folder.

**Cause.** The files appear one by one. Only our own cluster's queries know, from the root, to pass over them.

**Why it is open.** No fix is possible. Each request to S3 makes at most one object appear, and a plain folder has no pointer to swap. So an
export of two files takes two requests, a listing can fall between them, and the second can fail. Preparing every copy as an unfinished upload
would only shorten that time. Readers should wait for
`_SUCCESS`, or the rows should go to one file or to an Iceberg table. A lock object would keep two clusters apart, but one that a dead
cluster left could be broken only by trusting clocks.

**Test.** `tests/known_issues/test_lake.py::test_other_programs_never_see_a_part_of_an_export`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
