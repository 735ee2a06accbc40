# A manifest list whose Avro schema holds itself aborts every coordinator

Crash. Fixed.

**How it showed.** Any query of the table overflowed the stack. Once the version had expired, the sweeper of each new coordinator
did.

**Cause.** Our check of the schema ignored namespaces, and then gave the file to the Avro library, which recursed without end.

**Fix.** No stored file reaches that library's reader any more. Our own follows no references but those to fixed types. A commit
whose list cannot be read is refused.

**Test.** `tests/test_iceberg_commits.py::test_a_manifest_list_whose_schema_holds_itself_stops_no_coordinator`

**Found by** the outside review of 5eb2023.
