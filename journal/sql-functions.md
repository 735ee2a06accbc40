# Functions whose body is SQL

A function is stored as a view of its own `CREATE` statement, and the binder puts its body in the place of each call.

## Where it is kept

| Option | Verdict |
|---|---|
| A value of the root | Not built. It has no owner, no grants and no conflicts, and an earlier build would drop a schema from under it |
| A third kind of entry | Not built. Limits, conflicts and the read set of a resumed statement would each need a second case |
| **A view with a `function_id`, under the key `name()`** | Chosen |

A catalog without functions is written as before. One with a function has members that earlier builds refuse, so they cannot lose it.
`EXECUTE` is granted only on functions, so no stored list of rights changes.

## The rules

- **What is built in comes first.** Otherwise whoever may create in `public` could change everyone's statements. Such names are refused,
  but a later version that builds a name in will take over its calls.
- **Stored SQL records the id of each function that it calls.** A replacement keeps the id, and only the owner may make one. A function that is
  dropped and made again has another, so nobody else can steer a view through it. A column's default has no such record, and so cannot call one.
- **Each argument is computed once, in one of three ways.** Most are put wherever the body names them, so conditions still skip files, and the evaluator computes equal parts once.
  A random one is computed beforehand, as for `BETWEEN`. One of over 200 nodes, or a random one inside a lambda, becomes the parameter of a lambda over one element.
  Without that, 20 nested calls of `x - x` were too large to bind. An argument that the body does not need may never be computed, and then raises no error.
- **Keys need nothing new.** A kept plan is compared by its context, which has each function's text. Kept results and refreshes go by the plan, which has the body.
- **A body reads no table,** so no question arises of whose rights it reads with. That is why everyone may execute a new function, as in PostgreSQL.

Nothing was timed.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

The body is one expression, which takes the place of each call. `STRICT` is obeyed. Everyone may call a new function, until
`REVOKE EXECUTE ON FUNCTION gross FROM public`. Only its owner may replace it, and views follow. `DROP FUNCTION` refuses while a view that you
can see or a function calls it. With `CASCADE` those stay, and fail until they are created again.

Refused: subqueries, recursion, overloading, built-in names, other languages, sets as results, lengths and defaults in the signature, and a call in `FROM`
or in a column's default. `pg_proc` does not list these functions. `system.grants` does.
