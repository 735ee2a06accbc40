# `--restore-revision` gives up writes that listed workers remember

Lost data. Fixed.

**How it showed.** The option stayed in place, and the machine of the store and the coordinator went back to just before the restore. The backup was served again, and the workers that remembered later writes joined.

**Cause.** The candidate claimed as soon as the highest memory so far equalled the option. It then forgave every revision up to the present time.

**Fix.** A restore hears every listed worker first, and the lineage forgives only the revisions up to the one that was named.

**Wrong guess.** At first `recover` counted only if every store had restarted. The simulation (seed 262) found a restore beside a running store that then waited for ever.

**Cost.** A restore needs `recover` if a worker that the backup lists is gone.

**Test.** `tests/test_witnesses.py::test_a_restore_revision_that_is_left_in_place_gives_up_nothing_more`.

**Found by** the outside test of backups at a3f88f76.
