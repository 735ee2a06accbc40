# Half a surrogate pair in `json` hides later members

Wrong answer. Fixed.

**How it showed.** In a key it ended the object, and in a value it made `->>` null.

**Cause.** A string that could not be decoded was taken for none.

**Fix.** As in PostgreSQL, taking such a value apart is an error.

**Test.** `crates/sql/tests/logic/json.slt`

**Found by** the outside review of 5eb2023.
