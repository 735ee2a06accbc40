# Powers, `width_bucket` and newer literals differ from PostgreSQL 17's

Wrong answer. Fixed.

**How it showed.** `power(999999.99, 0.5)` had a digit too many (va2). `0.5 ^ 10` had too few, `width_bucket(0.3::float8, 0, 0.9, 3)` was 1, and `'1_000'::int` failed (t3e).

**Cause.** PostgreSQL chooses a power's scale from a rough estimate of its size, and ours was accurate. The rest changed after version 15, which the tests compare with.

**Fix.** The general code makes the same estimates, and the quick code hands over to it near a power of ten. `width_bucket` divides before it multiplies.
`cast/spelling.rs` reads underscores and other bases for the lexer and for every cast to an exact number. The inference of a file's types does not take them for numbers.

**Cost.** A large whole power has fewer places than it had.

**Test.** `tests/test_postgresql_17.py`, with answers recorded from PostgreSQL 17. The random comparison with an installed server leaves out whole powers.

**Found by** the outside test of values at a3f88f76, and the test of the manual's examples.
