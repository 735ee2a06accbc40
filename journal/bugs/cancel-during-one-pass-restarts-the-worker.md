# A cancel during one pass over a huge text restarts the worker

Crash. Partly fixed.

**How it showed.** A cancel during `initcap`, `upper` or `translate` of 400 MB restarted the worker, and so ended other queries' attempts.

**Cause.** Batches are cut down to one row between checks for a stop, but one row can take longer than the 1.5 s that the watchdog allows.

**Fix.** `piecewise.rs` applies `upper`, `lower`, `translate`, `replace` and `reverse` to about a MiB at a time. `initcap` and `format` check in their own loops.

`ILIKE` lowered its operands by another way, and now uses those pieces too.

Of nine calls that make or take huge lists, `string_to_array` restarted the worker on a busy machine. It now checks while it splits, and while it builds its list.

**Left.** The other kernels of the library take whole values. None is known to be slow enough.

The same entry named lists whose huge values lie together. That did not repeat, and
`test_a_table_whose_long_lists_lie_together_can_be_read` in `tests/test_wide_and_uneven.py` passes.
Nor did it repeat with pyarrow's files of 200 neighbouring lists of 200,000 integers, strings, lists or structs. Each was scanned, loaded, grouped, sorted for a window and rewritten.

**Cost.** Such a text is copied twice more, a piece at a time.

**Test.** `tests/test_huge_texts.py`.

**Found by** our own list of known issues, and reproduced by timing 26 calls on huge values.

## Passes that were left (ci3)

On a machine with a load of 80 to 200, the case of `replace` restarted its worker in two runs. The first guess was `repeat`, which the library built and then copied, and the validation of the result.
Both now see a stop, but the test still failed. The cause was the bound on the result's size, which counted 400 million matches in one pass. On an idle machine that took just under the watchdog's limit. The count now ends at a stop.
