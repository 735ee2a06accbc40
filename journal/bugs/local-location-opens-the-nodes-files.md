# A local location opens the cluster's own files

Security hole. Fixed.

**How it showed.** With a store under a location, a reader got every table and the users' verifiers, and an export replaced the catalog's
root. With a colon in `--home`, `up` left its own secrets open.

**Cause.** Storage knew the cluster's files only in a bucket. Local ones were closed only by the option `except`, which is cut at colons.

**Fix.** Every node, and `up`, marks its folder with a file `.crossdock`. No location covers a path that lies under a marked folder or under
`/proc`, once links are followed.

**Cost.** One more `stat` for each folder above each local file.

**Test.** `tests/test_files.py::test_a_location_over_the_nodes_folders_does_not_open_them`

**Found by** the outside review of 5eb2023.
