# Some small inputs grow to gigabytes before anything measures them

Crash. Fixed.

**How it showed.** Each of these restarted a worker, and most could fill the coordinator: `array_replace` with a long replacement,
`percentile_disc` of thousands of fractions over long arrays, a regular expression of megabytes, a timestamp of millions of words, and a CSV line
of millions of commas. So did padding a thousand values to `char(400000)`.

**Cause.** Their results were taken to be no larger than their arguments, or were parsed into a tree or a list before their length was checked.

**Fix.** The first two and padding are measured in advance, so that the batch is halved, or one row gets 53200. The others are refused by their length, before they are parsed.

**Test.** `tests/test_wide_and_uneven.py::test_a_small_input_that_grows_without_bound_is_refused_in_advance`,
`test_the_padding_of_char_is_counted_before_it_is_made`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
