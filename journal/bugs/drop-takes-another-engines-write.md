# Dropping an attached table takes another engine's write with it

Lost data (kn6). Fixed.

**How it showed.** A transaction copied an attached table and dropped it. PyIceberg appended a row between our last look and the
request. Both succeeded, and the row was in no table.

**Cause.** Iceberg's REST protocol has no conditional drop, so the look proved nothing about the moment of the drop. A copy made
by `FOR VERSION AS OF 'main'` did not count as a read at all.

**Fix.** Writers commit to a name. So the table is renamed to `crossdock_dropping_ID`, looked at there, and then dropped or renamed back.
The root is told first. Its record only ever gives the name back, and stays for an hour even after success, for a rename that lands late.
A drop whose transaction has not read the table is unchanged: a write just before it simply comes first.

A conditional commit cannot serve as the fence, since writers repeat theirs on top of it. The record of temporary tables could not be
reused, since it drops without looking.

**Cost.** A rename, a few reads and one commit at home. Others' reads and writes fail while the table is aside, which after a crash lasts
until a coordinator is back. A catalog that refuses the rename refuses such a drop. One whose renames are not atomic with its commits can
still lose the write, as it would for any engine's rename. The root's records have a new member, `true_name`, which earlier builds ignore.

**Test.** `tests/test_attached_drops.py`

**Found by** the project's own tests, as a known issue at a3f88f76.
