# An unsampled column vanishes under `* EXCLUDE`

Wrong answer (k2g). Open.

**How it showed.** A column that only an unsampled file has is an error under `*`, but is left out under `* EXCLUDE` and `* REPLACE`.

**Cause.** A scan looks for new columns only if it reads all that are known.

**A fix was undone.** 82c5ea49 had the binder say what a star leaves out. A view with `DISTINCT *` over JSON then lost a key in silence (k7a), and named columns over `* REPLACE` failed (k7e).

**Test.** An expected failure in `tests/known_issues/test_open_crossings.py`.

**Found by** the outside test of 83278c60.
