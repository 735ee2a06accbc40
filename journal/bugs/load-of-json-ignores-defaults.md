# A load of JSON stores null despite a `DEFAULT`

Wrong stored values. Fixed.

**How it showed.** `{"n":1}`, loaded into a table with `state text DEFAULT 'new'`, stored a null state.

**Cause.** The client converts the files, and was told only the columns' types.

**Fix.** The coordinator binds each default as the load begins, and the client computes it for every object that lacks the key. So `now()` is the coordinator's, and `gen_random_uuid()` differs by row.
A written `null` stays, and a folder's value comes first.

**Cost.** A file whose writer leaves nulls out, as Spark does, gets defaults there.

**Test.** `tests/test_loading_defaults.py`

**Found by** an outside test, which saw it once.
