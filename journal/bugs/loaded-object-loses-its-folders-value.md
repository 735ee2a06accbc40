# A loaded JSON object loses its folder's value if another object has that key

Lost data. Fixed.

**How it showed.** In `k=1/a.json`, objects without `k` were loaded with null as soon as one object had it. In place they have 1.

**Cause.** A column came either from the file or from the folder, for the whole file.

**Fix.** An object that lacks the key takes the folder's value.

**Test.** `tests/test_loading_text.py::test_an_object_that_lacks_a_key_takes_it_from_its_folder`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
