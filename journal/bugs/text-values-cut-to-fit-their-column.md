# Values in CSV and JSON that do not fit their column are cut or rounded

Wrong answer. Fixed.

**How it showed.** Past the sample, a timestamp lost its time or its zone, `00501` its zeros and a long integer its last
digit. With `columns`, 1.239 became 1.24.

**Cause.** Text was converted by SQL's `CAST`, which rounds and cuts.

**Fix.** `cast_exactly` casts and then compares with what was given, at every depth. Where the type was inferred, a value
must also be one that would have led to that type. A load and an ingestion use it too, and may round only to a declared
scale.

**Cost.** Dates, times and the numbers of inferred columns are parsed twice.

**Test.** `tests/test_file_values.py::test_a_value_past_the_sample_is_read_whole_or_is_an_error`,
`tests/test_file_values.py::test_a_value_that_does_not_fit_its_declared_column_is_never_rounded`,
`tests/test_loading_values.py::test_a_load_refuses_text_that_its_column_would_cut`

**Found by** the outside review of 5eb2023.
