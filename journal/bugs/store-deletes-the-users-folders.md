# A store deletes the user's files under `incoming` and `uploads` in its folder

Lost data. Fixed.

**How it showed.** `crossdock store --dir /data` removed all of `/data/incoming` as it started, and every old folder in
`/data/uploads`.

**Cause.** A folder was taken for ours because of its name.

**Fix.** A folder that has never held a store is refused if any of the store's names is in use there. Even in its own folder a
store deletes only names of its own pattern. Every other call that removes or overwrites a local file was read: the shell's
history had the same mistake, and the cache did not.

**Test.** `tests/test_store.py::test_a_store_refuses_a_new_folder_that_has_other_files_under_its_names` and
`test_a_store_deletes_only_files_of_its_own_naming`

**Found by** the outside review of 5eb2023.
