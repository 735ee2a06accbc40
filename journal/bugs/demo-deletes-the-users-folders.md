# `demo --home DIR` deletes every folder in `DIR/demo`

Lost data. Fixed.

**How it showed.** With `--home .`, the user's `demo/slides` was gone. `bench` did the same. The shell would rewrite a file of the
user's called `history`.

**Cause.** A folder or a file was taken for ours because of its name.

**Fix.** A cluster's folder gets a mark when it is made, and one that has files and no mark is refused. Only the nodes' folders
and the generated data are deleted. The history is kept only in a file that is new or has the line editor's header.

Every node leaves the same mark, so the folder of one that was started by hand passed too, and a real store below it was deleted.
The folder must now also have the file in which `demo` names its process.

**Test.** `tests/test_local_cluster.py::test_the_demo_deletes_no_file_of_the_users`,
`test_the_demo_leaves_the_folders_of_nodes_that_were_started_by_hand`

**Found by** the outside review of 5eb2023.
