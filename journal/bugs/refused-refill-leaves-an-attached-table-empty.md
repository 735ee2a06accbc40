# A refill that is refused leaves an attached table empty (k8b)

**Found by** the outside test of [the fix of k5c](rebuild-that-truncates-first-loses-a-write.md).

**How it showed.** `TRUNCATE` committed, and the refill `AS OF now()` failed because of a concurrent insert.

**Cause.** Each statement on an attached table commits by itself.

**Attempt, which [was taken out](undone-deletion-in-a-transaction-that-commits.md).** The refused statement moves the main branch back to before the transaction's deletions. The request requires that the last of them is still the head.
A plain query undoes nothing. The error stays 25001, since the transaction may have emptied other tables too, which a retry would copy.

| Rejected | Why |
|---|---|
| Read the last full version in place of the one that was named | A time would show rows from after it |
| Fail every `TRUNCATE` after a concurrent write | It refuses transactions that read no version |
| Add the removed files again, on top of later writes | Another engine's expiry deletes the files that an ancestor snapshot has removed |
| Copy the rows back | Two rebuilds at once would double them |

**Fix.** [The deletion waits for `COMMIT`](../blocks-destroy-nothing.md).
