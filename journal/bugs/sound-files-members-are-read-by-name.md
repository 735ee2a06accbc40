# A dropped member's values return, or members swap, once a schema is removed

Wrong answer, and a regression (k1b). Fixed.

**How it showed.** Another tool added `s.c`, dropped it, removed the unused schema, and added `s.c` again. We read the dropped member's 99, and PyIceberg null. Members that had traded names and traded back were read swapped.

**Cause.** [A member's name counted before its id](earlier-loads-stay-misread.md) in every file, if the table seemed to keep all its schemas. But their ids have no gap once the highest are removed.

**Fix.** The name counts first only in a file that an earlier version loaded as it came. A field id that no schema has also tells that one was removed.

**What is left.** If 5eb2023 loaded a file while members had traded names, and they traded back, and those schemas are removed, that file is still read by name. The table and the file then look just as after an unsound load.

**Cost.** A byte for each split. A table with a field id that no schema has reads its earlier loads by id.

**Test.** The two `test_a_sound_files_...` in `tests/test_old_loads.py`

**Found by** the outside test of a7c98394.
