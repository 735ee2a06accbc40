# Another tool's upload fails if it has to ask twice for its completion

Broken promise. Open.

**How it showed.** While a store restarted, PyIceberg's append failed with "a table's files cannot be replaced". Nothing was committed.

**Cause.** The S3 endpoint takes a repeated `CompleteMultipartUpload` for an attempt to replace the file.

**Fix.** None has been tried. It would have to remember which upload made the file.

**Test.** `tests/known_issues/test_outages.py::test_another_tool_can_complete_an_upload_again_if_it_missed_the_answer`
