# A handover fails Flight SQL statements with 26000

Broken promise. Fixed.

**How it showed.** In 20 handovers under five ADBC clients, 12 statements failed with "this coordinator did not issue that handle".

**Cause.** One statement is several calls, and the later ones may reach the successor. Each process signed its handles with a random key.

**Fix.** The key is derived from that of the tokens, which coordinators with `--standby` share. A successor may be of another build, so a handle no longer uses the encoding of plans:
it holds the SQL and an Arrow IPC stream. The name of that layout goes into the key, so a handle of another layout is refused and never misread.

**Cost.** A handle with an integer or text parameter is some hundred bytes longer. The upgrade from a version without this fix can still fail statements so.

**Test.** `tests/test_handover.py::test_a_flight_statement_goes_on_at_the_successor`

**Found by** a tester of the operator's tools.
