# A UUID inside a Flight parameter was a `bytea`

Wrong answer (k1d). Fixed.

**How it showed.** For a list or a struct with an `arrow.uuid`, `$1::text` gave `\x...`, and `id = ANY($1)` was refused. An ingestion that refused a UUID for a text column called it `bytea`.

**Cause.** [The earlier fix](flight-ignores-extension-types.md) read only the mark of a parameter's own field.

**Fix.** `type_with_uuids` reads the marks at every depth. An ingestion names that type in its error. It still turns no UUID into text, as it turns no number into text.

**Cost.** A program that means the bytes must send them without the mark.

**Test.** `tests/clients/test_uploaded_values.py::test_a_uuid_inside_a_parameter_stays_a_uuid`, `test_an_ingestion_that_refuses_a_uuid_names_its_type`

**Found by** the outside test of a7c98394.
