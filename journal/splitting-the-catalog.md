# Splitting the catalog

**Problem.** `catalog` had about 30,000 lines, most of them in one flat folder, and 91 of its files formed one import cycle.
Nothing kept code that reads a manifest from reaching for the root or a transaction.

**Choice.** Iceberg's metadata became the crate `table-format`, so that the compiler keeps it below. The rest got folders.
`catalog` still exports what other crates use, and no behaviour changed.

| | Lines | Largest cycle, in files |
|---|--:|--:|
| `catalog`, before | 30,000 | 91 |
| `table-format` | 8,600 | 3 |
| `catalog`, after | 21,500 | 68 |

The rooms are `sources` (8,500 lines), `transactions` (4,600), `root_driver` (1,900), `replication` (1,800),
`other_clients` (1,200), `garbage` (1,100), `rights` (1,000) and `migrations` (250). `python tests/imports.py CRATE` prints the cycles.

**What was cut.** Most upward imports were of a constant or a small helper that lay in a large file. Those moved into
files that import next to nothing: `builder`, `dates`, `errors`, `limits`, `properties`, `statistics` and `summary`.
One was real: `Files` asked the cluster's connections which locations a table may use. It now asks the trait `Locations`.
A copy of the locations in the lower crate was the other option, but the rule for a grant would then have had to move too.

**The price.** What `catalog` uses of the lower crate is now `pub`, and so other crates can reach more of `Table` than they need.
Three caches of `Files` are public only for the test of what they are charged, which needs a whole catalog.

**What still ties the rest together.** The folders of `catalog` are not layers yet. Each of these needs a design, and not a move:

- `Shared`, in `lib.rs`, holds every room's state and starts every background task, and each task takes the whole of it.
  Each should be given only the ledger, the files and its own state.
- `Root` stores types that are defined beside the code that acts on them: `Chore`, `Leftovers`, `Sequence`, `Acls` and `Vacancies`.
  Those should move below it as plain data, and the driver should be generic over the root.
- `Transaction` has fields from `sources` and `rights`, whose files in turn add methods to it.
- Export, staging and continuity in `sources` and `transactions` name each other's receipts.
