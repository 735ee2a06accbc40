# Estimating quotients

[A real `numeric`](a-real-numeric.md) made four of `benchmarks/arithmetic.py`'s queries 1.5 to 2 times dearer. Their profiles showed three causes.

**A quotient was computed to 16 digits or more, only to be rounded or compared.** Finding its scale and dividing in 128 bits took half of those queries.
Now `round`, `trunc`, `floor`, `ceil` and a comparison with a constant are compiled together with the division below them. They divide doubles, and accept
the answer if it is the same for every number within a relative 10⁻¹⁴. Other rows, such as exact halves and divisions by zero, take the exact path.

Dividing integers straight to the wanted scale would be as fast, but is wrong: PostgreSQL rounds twice, so a ratio just under a half can round up.

**Trimming a stored `numeric` tried five exact divisions for each row,** with branches that could not be predicted. That was 53% of `sum(plain)`.
Now one division takes it to the scale that earlier rows needed, and the rest is done in 64 bits.

**Each row of a sum waited for the previous row's total to be stored.** A batch of one group is now summed in registers. The variance also no longer converts decimals first.

Nanoseconds of CPU a row, with the scan, on 5 million rows and a busy machine; the least of five alternating runs:

| | ec257590 | Now | Changes that apply |
|---|--:|--:|---|
| `count(*) FILTER (WHERE a / b > 100)` | 45 | 13 | The estimate |
| `sum(round(a / b, 2))` | 51 | 16 | The estimate, the sum |
| `sum(plain)` | 43 | 21 | Trimming, the sum |
| `stddev(a)` | 20 | 9 | The sum |
| `max(plain)` | 12 | 7 | None of these: the scan reads a wide decimal with one load, which also helps `sum(plain)` |
| `sum(a / b)` | 39 | 39 | The sum, which gains nothing here |
| `max(a / b)` | 128 | 132 | None |

The benchmark now checks every answer against Python's decimals.
