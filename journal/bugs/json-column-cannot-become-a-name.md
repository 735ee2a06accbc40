# A column of `json` or `jsonb` cannot become a `name`

Wrong refusal, a regression of b42dab87. Fixed.

**Found** by the outside test of the fixes up to bd3c2388 (k6g). `ALTER v TYPE name` gave 42883.

**Cause.** The search for values that the cast changes compared the old type with the new one, and JSON has no comparison with text.

**Fix.** It compares the texts of both values.

**Cost.** The search prints each value.

**Test.** `test_a_change_to_oid_or_name_converts_the_values` in `tests/test_declared_types.py`.
