# Writes hang beside an `http://` store that requires TLS

Hang. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3e). The coordinator served, writes waited until their timeout, and only the store's log said why.

**Cause.** The catalog always travels over TLS, so the start passed. The store closed plain bulk connections without a word, which looks like an outage.

**Fix.** The store gives its reason in the handshake. A coordinator or standby that would use plain connections tries one at its start, and exits on that refusal.
If a store gets the option beside a serving coordinator, that stays an outage whose error names the cause, since the refusal does not prove the secret.

**Cost.** One connection to each plain store at a start.

**Test.** `test_a_store_that_requires_tls_must_be_named_with_https` in `tests/test_store_upkeep.py`.
