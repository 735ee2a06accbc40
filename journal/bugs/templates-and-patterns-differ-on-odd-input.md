# Templates, patterns and the text of floats differ from PostgreSQL on odd input

Wrong answer. Fixed.

**How it showed.** Random templates, patterns and values were put to both systems.

- `\y` saw no word boundary after an emoji or a combining accent. `~*` took `ς` for `σ`. `[[:foo:]]` matched an `f`.
- `to_number('211', '$999.99')` was 211 and not 11, and a minus counted wherever it stood. `to_char` put a trailing sign after the text that follows the digits.
- `TMDD` lost its zero, `SP` was printed, `to_date('991', 'YY')` was in the year 991, and `SSSS` beside another field read one digit.
- Half a microsecond was rounded up in `make_time`, `make_interval`, `to_timestamp` and an interval's text.
- The text of `1048576.25::real` ended in 3 and not 2, and `1e23` had fewer digits.
- `json_strip_nulls` kept escapes, and `json_agg` began a new line for a null.

**Cause.** Most of these took a library's rule for PostgreSQL's. The templates had been written from their usual forms.

**Fix.** Each follows PostgreSQL. Patterns spell out the cases of their letters, and a text whose words the library would misjudge is
searched by our own stepping of its automata. `to_number` reads piece by piece. A few number templates that PostgreSQL garbles, such as text
right after the point, are refused. From an `FX` on, wherever it stands, each character of a template takes one of the text.

**Cost.** A search for a word boundary is slower in a text that has combining marks.

**Test.** `crates/sql/tests/logic/text.slt` and `json.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
