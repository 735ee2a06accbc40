# Another tool's `jsonb` inside an array does not equal the same document

Wrong answer (t6e). Fixed.

**How it showed.** PyIceberg wrote `{"b":1,"a":2}` into a `jsonb[]`, and `docs[1]` did not equal that text. So it was in a struct.

**Cause.** Scans normalized only a whole column of such a type.

**Fix.** They normalize such parts at any depth. Rewrites read them as they are stored, and mark the new file, as they do for whole columns.

**A wrong guess.** The first fix also stripped a nested `char(n)`, which our writer pads, so a rewrite changed our own structs (f3f). Comparisons ignore that padding, so it now stays.
`test_our_own_struct_is_the_same_after_a_rewrite` shows it.

**Cost.** Each such value in another tool's file is parsed as it is read, and invalid text is an error.

**What is left.** A file that an earlier build rewrote has no mark, and is taken as it is.

**Test.** `tests/test_foreign_text.py::test_text_inside_arrays_and_structs_is_read_in_our_spelling_and_keeps_its_bytes`

**Found by** an outside test of the fixes since a3f88f76.
