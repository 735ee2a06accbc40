# The files that 5eb2023 loaded stay misread

Wrong answer. Partly fixed.

**How it showed.** After an upgrade, a struct [with another table's field ids](loaded-struct-members-swapped.md) still had its members swapped or null, and other engines still
[misread nanoseconds and unsigned integers](loaded-parquet-misread-by-other-engines.md) (kn17). `OPTIMIZE` made the first of these permanent.

**Cause.** Only new loads had been mended.

**Fix.** If a table of ours keeps all its schemas, and in those a member's name and id have only ever gone together, then every sound file agrees about them. So the name counts first [in those loads' files](sound-files-members-are-read-by-name.md), which changes only the unsound files.
The id still serves where a writer has respelled the name. Maintenance reads the footers of an idle table's earlier loads, and rewrites the files that a load would not copy today.

**Wrong guess.** Such a file was said to look like a sound one of a table whose members were renamed. But the table's schemas tell whether any was.

**Cost.** Each coordinator reads those footers once, and again for each step that rewrites some. Rewritten files take room twice until their versions expire. A rewrite that fails nine times is left to the next coordinator.

**What is left.** Other engines misread a file until its turn, in old versions, and where maintenance is off. By default it is off while a table keeps a version of 5eb2023,
which bears no mark of ours and may be that of a tool whose next commit a rewrite would fail. If a member was renamed or replaced, a sound file and an unsound one can have the same bytes.
If an earlier build has rewritten the file, its names are gone.

**Test.** `tests/test_old_loads.py`, on a cluster that 5eb2023 wrote

**Found by** the outside review of a3f88f76.
