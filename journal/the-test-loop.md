# The test loop

**Decision.** Statements are tested on a whole cluster inside one process. cargo-nextest runs the Rust tests, the lints run beside the
build, and three cluster tests run for every four cores, the longest first. The aim of a full run in 12 minutes has not been shown.

## The problem

A full run from a fresh clone took 20 minutes on 32 cores. A change to `session` could be tested only by building the frontend and the
executable too, and starting real nodes. Every figure here is one run on a machine that was busy with other work, at a load of 30 to 130.

## Statements in one process

`crates/session/tests` starts a store in `/dev/shm`, a coordinator and a worker, and runs a sqllogictest file on them. Five files take 1.2 s
together. From an edit in `session` to their verdict took 44 s at a load of 120. An edit in `plan` or `protocol` still rebuilds
everything above it, which takes two minutes or more. No existing test has moved there yet.

- **The `sqllogictest` crate** was our first choice. But it turns on features of `digest` and `getrandom`, on which nearly all our crates
  depend, so `cargo build` and `cargo test` would each compile their own copy of the workspace. Our runner has 90 lines, and now serves `sql` too.
- **`cargo test -p CRATE`** has the same fault, since it selects fewer features than the workspace does. Selecting the executable's package
  too gives exactly the workspace's features, as `cargo tree` showed. `scripts/test CRATE` does that.
- The first run overflowed the stack. The coordinator's 32 MiB was a secret of the command line, and is now a constant of its crate.

## The cluster tests

At a7173281, 2,343 tests took 9,400 s between them, and 95 CPU minutes. They passed with 20 processes at a load of 120, and later with 24 at 130,
so one process for three cores was too careful. With 20, the last 2% of the tests took nearly 3 of the 11 minutes, because a test of
four minutes began late. So tests marked `long` now head the shares that xdist deals out. 2,719 tests then took 8.5 minutes.

## Side by side

The known issues mostly wait for something that does not happen, so they run beside the cluster tests. We tried the same with the Rust tests, on half of the cores,
thinking that the cluster tests mostly wait too. They do not at first, when the longest and heaviest run. On a machine that was also compiling, the scheduler's
simulation, which takes 78 s alone, passed its limit of 300 s. Both parts are bound by CPU, so overlapping them could gain little, and the Rust tests run first again.

## The build

It is the larger half of a fresh run: 6 min 46 s and 100 CPU minutes at a7173281. Its end is one chain, from `session` through `frontend` to the executable.

| `catalog`, `coordinator`, `session`, `frontend` and the executable | `session` | `frontend` |
|---|---|---|
| At level 1 | 200 s | 117 s |
| At level 0 | about 60 s | about 85 s |

We had expected level 1 to save most of the time, and a fresh build with it took 9.5 minutes beside other builds. So those crates are now at level 0, as is the second Arrow,
which never runs. What is left to try: one walk over the syntax tree in place of nine ([build time](build-time.md)), and boxing more of the futures that `frontend` awaits.

## Ready-made tools

nextest comes from conda-forge where there is micromamba. It does not print a hung test's stacks, which our runner did.
conda-forge's SeaweedFS is 4.18, which is older than the version that our measurements of S3 use, and rejects an option that the harness gives.
So that is still compiled, once for each machine and beside the build: 2 minutes, and 15 CPU minutes.
