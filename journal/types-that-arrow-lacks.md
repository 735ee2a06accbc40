# Types that Arrow lacks: JSON, UUIDs and the session's zone

## The problem

Every value in a plan has an Arrow type. `jsonb` and `text` would both be strings there, and `uuid` and `bytea` both bytes. But they differ in
their operators, their casts, their order, and the type that a client is told. Likewise a `timestamptz` was always taken apart in UTC, so
`date_trunc('day', at)` gave a client in New York the wrong day, with no error.

## JSON and UUIDs

Only the last option was built. The others were judged by where they would lose the type.

| Option | Against |
|---|---|
| A tag that only the binder knows | It must be carried by hand through arrays, unions, `CASE`, aggregates and views. Wherever it is forgotten, JSON silently becomes text |
| Arrow's extension types | They are metadata of a field, and an array or an expression has a type but no field. Arrow's kernels drop them |
| An enum of SQL types beside Arrow's | The cleanest, but each expression, operator and block would carry two types that must agree |
| A struct of one member, named `$jsonb`, `$json` or `$uuid` | A struct is slower to hash and sort than its member |

The struct is a type of its own to all code that compares types, and the operators, the exchange and spills already handle structs.
To pay little for it, the binder takes the member out before a comparison, a join or a sort, and the optimiser cancels a wrap against an unwrap.
So `id = '...'` on a UUID reaches the scan as a plain comparison of bytes, and prunes files.

A `jsonb` value is its canonical text, and not a binary tree. Other readers of the table then see a string that they can parse, and
`->` is a slice of its input. The cost is that each operator scans the text, and that `GROUP BY` keeps `1.0` apart from `1`. A table property
says which string columns are JSON. Another says to how many digits a `timestamp(0)` column rounds.

## The session's zone

The zone could have travelled with each task as a setting. But then a plan alone would not say what it computes, and constant folding, pruning
and every kernel would each need the setting. Arrow's timestamp type already has a label for a zone. So the binder gives the
session's label to the arguments and the result of each call that takes an instant apart, and the kernels read it from the type. Stored columns stay
labelled UTC, and to change a label costs nothing.

While it binds, the zone is a variable of the thread (`typing/zone.rs`), since it is needed wherever a literal is read or two types meet.

We had kept `date_trunc` of a `date` without a zone, as "the same moment". That holds only in UTC, so it now gives a `timestamptz`, as in PostgreSQL.
A date style other than ISO used to be overruled at login. It is now refused, since `01/02/2024` would be read as the wrong day.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

`json`, `jsonb` and `uuid` are types of their own, in tables and on PostgreSQL's wire. Flight SQL sends their text. To other readers of a table,
JSON is a string and a UUID is Iceberg's `uuid`. A table cannot be partitioned by one. A constant `uuid` can be compared with text.

- Operators: `->`, `->>`, `#>`, `#>>`, `@>`, `<@`, `?`, `?|`, `?&`, `||`, `-`, `#-`, subscripts, comparisons, and casts of `jsonb` to numbers and booleans.
- `to_json`, `to_jsonb`, `row_to_json`, `jsonb_set` and `jsonb_pretty`. After `json_` or `jsonb_`: `build_object`, `build_array`, `agg`, `object_agg`, `typeof`,
  `array_length`, `extract_path`, `strip_nulls`, `array_elements`, `each` and `object_keys`, with their `_text` forms. `gen_random_uuid`.
- `jsonb` is compared by its value everywhere, so `1.0` and `1` are one group.
- `@?`, `@@` and the `jsonb_path` functions take a path as text. Its errors have the SQLSTATE 22023. `.datetime()` and `.keyvalue()` are refused.
- The type `jsonpath`, `JSON_TABLE`, `jsonb_to_record` and their kin, and `min` and `max` of JSON are refused.
