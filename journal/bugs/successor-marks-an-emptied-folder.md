# A successor writes `_SUCCESS` into a folder that no longer has the data

Broken promise. Fixed.

**Who found it.** The outside check of recorded requests at a3f88f76 (pr3).

**How it showed.** The coordinator died just after an export's `_SUCCESS`, and a consumer took the files and the mark away. The successor wrote the mark again, so the folder looked like a complete export of no rows.

**Cause.** The root still said that the mark was due, and `mark_once` did not look at the folder.

**Fix.** The record has the number of files, and the mark is written only if they are all there.

**Cost.** One listing, after such a crash. With keys that may not list, no successor writes the mark.

**Test.** `test_a_successor_does_not_mark_an_emptied_folder_as_a_complete_export` in tests/test_jobs_once.py.
