# Passing clients on in a handover

**Decision.** Whatever goes to the successor goes through one kind of tunnel. Its header has the client's address, how long the statement has waited, and the protocol's own state.

There were four ways: raw bytes, raw bytes inside the nodes' TLS, the same with HTTP/2 frames patched by hand, and PostgreSQL's introduction. Only the last had an address, and none a time.
So the audit trail named the old coordinator, and a statement could take twice its limit, or over HTTP and Flight wait without one.

| Option | Outcome |
|---|---|
| Send a header, and go on copying bytes | Not enough. A request that waits unread has no user, so nobody knows its limit |
| One tunnel for each HTTP or Flight connection | Not built. The wait belongs to a request, and would need a second header |
| Serve the connection as usual, and open a tunnel for each request | Chosen. It costs a TLS handshake for each request that is passed on, and `hyper` replaces our own reading of frames and request lines |

- The header holds a duration and not a deadline, because the two machines' clocks may differ, and the limit is for the successor to look up.
- The old coordinator checks a waiting request's login in the usual way. A quiet look at the password would have let a guesser tell a right one by its timeout, with no throttle and no trail.
- A Flight result that is passed on comes in one part. In parts it would need up to 768 tunnels.
- A port without TLS now waits for a connection's first byte before it serves it. We had feared for drains, but a silent connection is simply closed with the idle ones.
- The header extends the JSON that PostgreSQL's port already took, so the previous version can hand over to this one.

**A wrong guess.** We expected less code, and it is about 150 lines more. The largest part, which lets a late PostgreSQL session cancel by statement and repeats its settings at the successor,
has nothing to do with how bytes travel, and stays. Reading requests before they wait is new work.
