# A JSON export changes values

Wrong answer. Fixed.

**How it showed.** NaN became `null`, the time 24:00 an error's text, and `bytea` other bytes. A nested UUID was an object.

**Cause.** Arrow's writer was used, which knows neither our types nor PostgreSQL's spellings.

**Fix.** Exports write what `to_json` gives.

**Cost.** A `json` column is exported as a value and not as a string, and UTC is spelled `+00:00`.

**Test.** `tests/test_file_values.py::test_a_json_export_holds_the_values_of_its_query`,
`tests/test_file_values.py::test_a_json_export_holds_uuids_in_an_array_as_text`

**Found by** the outside review of 5eb2023.
