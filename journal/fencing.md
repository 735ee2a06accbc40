# Fencing

**Decision.** Nobody is ever locked out. Every attempt writes under a name of its own, the coordinator names one winner for
each task, and readers are handed only winners' pieces. The coordinator's epoch is part of every name, and of the one
conditional write that commits a table.

## The problem

A worker that seems dead may only be paused. It can wake at any moment, and write or report as if nothing had happened. So
can a coordinator. And two attempts of one task need not give the same rows: an unordered `LIMIT`, a tie, `random()` or the
moment at which a partial aggregate flushes all differ. One reader that takes half of its input from each is wrong.

## The options

None but the last was built. They are ruled out by a case that they get wrong, not by a measurement.

| Option | The case that it gets wrong, or its price |
|---|---|
| Attempts of a task share a name, and must be deterministic | We cannot make them so. Spark mixed two versions of an output this way, and counted 931,532 of a million rows |
| Keep output on the worker, and recompute what is lost | What is recomputed differs from what some readers have already taken. Their work must be rolled back too, up to rows that the client has |
| The first attempt to write a marker wins, and readers list the spool | A conditional write for each task and a listing for each stage, which short queries pay. And a listing cannot tell a missing file from an empty output |
| The store refuses writes that carry an old token | Only our own store could. The coordinator would also have to revoke the token before each retry, so it could not simply race two attempts |
| **The coordinator selects** | Losers write data that nobody reads, and something must delete it ([clean-up.md](clean-up.md)) |

Selection has a second use. Since a duplicate is always safe, every doubt about a worker can be answered with one, at once.
That is why [failure detection](leases-and-failure-detection.md) can be quick and sometimes wrong.

What it costs: spooled data that is lost is not computed again. Its query fails with XX001. To recompute it would be the
second row of the table.

## Epochs

A coordinator starts by raising the epoch in the catalog's root, with a conditional write. That gives three fences.

1. **Names.** A path is `spool/q{epoch}_{query}/{stage}/{task}.{attempt}.{segment}`, so nothing is ever written twice, even
   across restarts. A block's checksum covers its name and its offset, so a sound block in the wrong place is caught too.
2. **Commits.** Each is a conditional write to the same root. A stale coordinator's fails.
3. **Sweeping.** A coordinator deletes nothing of a later epoch, so it is harmless even before it knows that it is stale.

Reading needs a fourth, or a stale coordinator would go on answering from the table versions that it last knew. It starts no
query unless it has seen its own epoch in the root within 1.5 s. At first the sweeper renewed that. But the sweeper waits for
the slowest of all stores and for its own deletions, and once it was late, every new query asked every store for itself. Now
a loop of its own reads only the root, twice a second. A successor acknowledges no write in its first 1.5 s, so what a stale
coordinator answers meanwhile is still current. That lease has since [given way to a check for each statement](quorums.md).

## The traps, and the test for each

These are the ways in which other engines' exchanges have gone wrong, or ours could. Rust tests are under
`crates/*/tests`, scripts under `crates/scheduler/tests/scheduler/scripts`, and `test_` files under `tests`.

| | Trap | Tests |
|---|---|---|
| 1 | An original wakes before, during or after its replacement commits | Scripts `original_wakes_before_its_duplicate_starts`, `original_wakes_while_its_duplicate_runs`, `original_wakes_after_its_duplicate_won`; `an_original_that_reports_after_its_duplicate_is_never_read` |
| 2 | A winner never hears that it won, and deletes its output | There is no such message. `a_winner_outlasts_its_worker_and_an_unreported_output_is_ignored` |
| 3 | Success comes without its sizes, twice, or after a failure or a cancel | The manifest is the report of success. Scripts `success_twice_or_after_failure`, `success_after_cancel`; `only_an_attempts_first_report_counts` |
| 4 | The last batch of a task's inputs is lost | A task is one message. `every_row_passes_through_two_stages_once`, `every_extent_of_a_wide_exchange_is_given_to_one_task` |
| 5 | A retried upload repeats bytes | `a_transfer_that_is_cut_anywhere_is_done_again_whole`, `sound_blocks_in_the_wrong_place_are_an_error` |
| 6 | Missing or truncated data looks empty | `a_segment_that_is_missing_or_cut_short_is_an_error`, `a_piece_must_hold_exactly_what_it_claims`, `test_damaged_spool_data_is_an_error_and_never_fewer_rows` |
| 7 | Empty stages, and empty inputs to aggregates and outer joins | `no_rows_make_no_segments_and_no_columns_still_count`, `an_empty_table_still_counts_to_zero`, `test_retries.py` |
| 8 | Attempts differ: limits, ties, randomness, the time | `an_unordered_limit_may_stop_early_and_is_not_computed_twice`, four cases in `test_retries.py` |
| 9 | Sums and overflows depend on the order of rows | `a_float_sum_is_the_exact_sum_rounded_once`, `only_the_total_of_an_exact_sum_can_overflow`, `test_float_statistics_have_the_same_bits_however_rows_are_divided` |
| 10 | A filter from a losing or partial attempt drops rows | Filters are made from finished stages. `key_filters_pass_through_a_lower_join_without_changing_the_result`, `test_retries.py` |
| 11 | Splitting a hot key repeats unmatched rows, or breaks a later grouping | `a_hot_partition_is_split_only_on_a_side_whose_rows_are_judged_one_by_one`, `grouping_by_the_join_key_takes_an_exchange_only_if_a_partition_was_split`, three cases in `test_retries.py` |
| 12 | `NOT IN` must know of a null in any partition | `test_retries.py`, `sql/subqueries.sql` |
| 13 | Equal keys hash differently | `equal_keys_with_different_bits_are_the_same`, `a_number_hashes_alike_in_every_width`, `test_keys_of_every_type.py` |
| 14 | A spill reuses the exchange's hash, or divides one key for ever | `every_byte_of_a_hash_is_even_whatever_another_seed_says`, `a_key_that_is_hot_on_both_sides_is_joined_in_chunks`, `one_group_that_cannot_fit_is_refused_rather_than_divided_for_ever` |
| 15 | Spilling changes an aggregate, needs memory, deadlocks or fills the disk | `a_tiny_share_changes_nothing`, `operators_that_all_spill_share_one_budget`, `test_twenty_heavy_queries_at_once_are_exact_or_refused_alone`, `test_a_worker_that_is_out_of_disk_hands_its_task_on_and_no_query_spills_without_limit` |
| 16 | A cancel overtakes its tasks; a zombie writes late; half an upload stays | `a_cancel_that_overtakes_planning_starts_nothing`, `what_a_zombie_writes_after_the_cleanup_is_swept`, `a_write_that_is_abandoned_half_way_leaves_nothing` |
| 17 | A worker wakes past its lease, or is cut off but reaches the store | `old_leases_renew_nothing_and_the_next_registration_hears_of_no_old_attempt`, `test_a_worker_that_wakes_after_its_query_ended_leaves_nothing`, `test_a_worker_that_is_cut_off_stops_by_itself_and_comes_back` |
| 18 | A restart reuses a name | `a_successor_reuses_no_name_and_sweeps_what_was_left`, `a_worker_that_reconnects_replaces_its_earlier_registration` |
| 19 | An input is deleted while a reader may retry, or a producer still runs | Script `input_outlasts_its_readers`; `a_limit_leaves_no_producer_running`, `a_sweep_spares_a_live_query` |
| 20 | A retry resends rows; success comes before delivery; a broken stream looks whole | `a_result_task_that_is_retried_after_rows_were_sent_finds_its_input_and_repeats_nothing`, `a_query_is_not_finished_until_its_last_row_has_been_taken`, `a_failure_after_the_first_rows_ends_the_stream_with_an_error` |
| 21 | A retried task writes its rows twice | `test_a_write_that_loses_workers_commits_once_and_keeps_only_its_winners_files` |
| 22 | Losing half of the workers uses up retries | Scripts `half_the_workers_lost`, `half_die_under_one_task`; `losing_half_of_many_workers_at_once_redoes_only_their_attempts` |

[the-simulation.md](the-simulation.md) shows that these tests can fail.
