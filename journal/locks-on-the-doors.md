# Locks on the doors

**Decision.** One secret is all that a cluster needs. Nodes derive their TLS keys from it, so there are no certificates
between them. Control traffic is always encrypted, and the stores' traffic when asked. The console has no cookies, and no way
to turn a string into markup.

## Between nodes

Six hundred workers that come and go must be easy to add, or their owners will turn security off.

| Option | Verdict |
|---|---|
| A challenge on the secret, then plain TCP | Not built. Someone on the path could take the connection over, and tasks hold users' SQL values |
| A private authority, and a certificate for each node | Not built. Someone must issue and renew them, and an expiry stops the cluster |
| TLS 1.3 with one key pair derived from the secret, sent as a bare public key | Chosen |

Both ends prove the secret without sending it, and each connection has fresh traffic keys. There are two costs. Anyone who
connects sees the public key, and can test guesses at a weak secret offline. And one node cannot be shut out without changing
the secret on all.

## To the stores

They carry nearly every byte. The main job at 3 million orders, on one store and four workers of four cores, seven runs of
each in turn after a first. The machine was busy, so only CPU time means anything.

| | CPU s, all nodes | Of which the store |
|---|---|---|
| `http://` | 8.0 (7.9 to 8.4) | 0.94 |
| `https://` | 8.7 (8.1 to 9.4) | 1.46 |

That is 9% in all, but 55% on the store, and the stores are what limits a large cluster. So the store's URL decides. Requests
are signed either way. Plain stores can also be read by any S3 client, which a bare public key rules out.

### Whoever answers

At first only the client of a plain connection proved the secret, once. So whoever listened at the address of a node that was down could
pass a store's challenge on, and keep the connection. Looking into that, we found the S3 requests worse. Their bodies are unsigned, so a
write of the catalog could be sent again with any content, and their answers are not signed at all.

| Option | Verdict |
|---|---|
| Bind the proof to the address that was dialled | Not built. Behind address translation a store does not know its own |
| Bind it to the store's identity | Not enough. Whoever forwards to the store that was meant still keeps the connection |
| Always use TLS | It costs the stores 55%, as above |
| Both ends prove the secret, and each request carries an HMAC under a key of that connection. S3 requests always use TLS | Chosen |

It adds no round trip, and the data itself is not hashed. The main job at 3 million orders took 5.7 CPU s before (5.3 to 6.1) and 5.5 after
(5.2 to 6.6), in five runs of each in turn on a busy machine. Uploads in parts are now encrypted, which we did not time.

A worker used to trust the first store that answered at each address, so one store could be passed off as another, even over TLS. Now the
coordinator tells it their identities. And a stranger at a store's address counts as an outage, where before its refusal stopped the coordinator.

## Users

Passwords are kept as SCRAM verifiers, since PostgreSQL's login needs exactly that. A slower hash such as Argon2 would resist
a stolen catalog better, but no PostgreSQL client could log in against it. A whole connection, with both ends hashing 4,096
times, takes 4.6 ms. HTTP and Flight clients pay that once, and then carry a token.

A token is a signed name and expiry, so the coordinator keeps no table of logins. The signature also covers the user's
verifier, so a new password ends every token. Signing out cannot revoke one, which is the price.

Users live in the catalog's root, and so get its fencing for nothing: a replaced coordinator cannot add one.

## The console

It shows what other users typed, to administrators. Escaping each string works until someone forgets one. So there is no
markup to escape into: pages are built from text nodes, and the content security policy makes the browser refuse `innerHTML`.

Cross-site requests ride on cookies, or on a password that the browser remembers. The console sets no cookie and never makes
the browser prompt, so there is nothing to ride on, and no form tokens to forget. The price is signing in again in each tab.

## What we would not trust yet

The fuzzers are seeded mutations from outside, not guided by coverage. At 25 times its usual length, the loader's sent 5,250
damaged files, and nothing crashed. Wrong passwords are not slowed down, and nobody from outside has reviewed any of this.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Ports

| Port | Who gets in | Encrypted |
|---|---|---|
| Coordinator 5432 | A local user by SCRAM-SHA-256, so the password never travels. [A directory's people](../docs/single-sign-on.md) as on the next two | With `--tls-certificate` |
| Coordinator 8080 and 8815 | A user, by password or by a token issued for it. Without TLS, only from loopback, unless the coordinator has `--plain-passwords` | With `--tls-certificate` |
| Coordinator 7400 | A node that holds `CROSSDOCK_SECRET` | Always |
| Store 9000 | A request signed with a key derived from that secret | Rows: [between hosts](../docs/security.md#tls-between-nodes). The catalog: always |
| Worker 7401, or the next that is free | A node that proves that secret, and is given proof in return. It can push and fetch exchange data | Between hosts |

Without a login, 8080 serves only `/health`, `/ready`, `/demand`, and the console's own files and sign-in, one request to a connection.

### Users and tokens

A change applies from the next statement of sessions that are already open. A new password, or dropping the user, also cancels their
queries and ends their sessions, except the one that set the password. Every commit checks its user again, so a change that is in flight
cannot outlast either, or a demotion. The last user who can administer cannot be removed.

Users are kept in the store with the catalog, as salted SCRAM verifiers of 4,096 iterations. Statements about
users never enter the query history or a log, and the audit trail has them without their passwords. So has `system.queries`, while one waits for the store. A wrong password and an unknown user get the same answer.
A token lasts a day, or until its user's password changes or, without `--standby`, the coordinator restarts. So does the S3 key that the Iceberg catalog hands out.
It opens only tables' files, and its id, which shows in presigned URLs, opens nothing. A token or a key that is bought with a token ends when that one does.
A Flight result in parts can be read to its end, even if the token's day ends meanwhile.

A coordinator that cannot confirm its epoch, as while the first store is away, may have a successor that has dropped any user. Until it can, whoever has
a connection, a token or a query in flight there can watch the cluster and cancel their own queries. Nobody sees the message of a query's error, and a query that began since the last confirmation shows as `planning`, without counts. An administrator sees no other user's SQL,
and gets 58030 for cancelling another user's query. Other logins wait, and so does every request for a token or a key, as by a new console or Flight connection.

After five wrong passwords from one address, or for one name, answers are spaced out, soon to two a second. Nobody is locked out:
a user is not slowed at all from an address that they have used since the coordinator started, unless the guesses at their password come from there too.

### TLS

All three client ports then refuse plain connections. The one exception is PostgreSQL's cancel request,
which older drivers cannot encrypt; it holds only a random key. The files are read at start-up.

It needs no certificates. Each node derives the same key pair from `CROSSDOCK_SECRET`, and accepts only a peer
that signs with it. So make the secret long and random, as `openssl rand -hex 32` does: a weak one can be guessed offline.

Workers and the coordinator always talk this way. So do rows travel, unless the coordinator and the stores are all on loopback, or the coordinator has `--plain-rows`.
`crossdock load` without TLS may still send straight to an `http://` store. To have the stores refuse every plain connection:

    crossdock store       ... --require-tls
    crossdock coordinator ... --store https://IP:9000,https://IP:9000

Then only Crossdock's own nodes can reach the store, and other engines read the tables
[through the coordinator](../docs/tables.md#other-iceberg-tools). An `s3://` store uses that service's own HTTPS.
A coordinator that would send such a store plain rows refuses to start.

With `--plain-rows` and `http://` stores, the catalog, the users, listings and deletions still travel over TLS. Tables' files and the spool travel in the clear,
but both ends first prove the secret, and every request is sealed for its own connection. No address is part of that, so nodes may be
reached by any name, or through address translation.

| Someone without the secret who | Can | Cannot |
|---|---|---|
| Listens at a store's or a worker's address while it is down | Look like an outage, or to a coordinator that is starting, like a wrong secret. By forwarding to another store, make a coordinator that is starting refuse its list of stores | Get rows, give rows, or use a node's proof anywhere |
| With `--plain-rows`, is on the path to a running store or worker, or can forward to that very one | Read and alter the bytes that nodes read and write, and see their names. Checksums stop accidents, not this | Make, change or repeat a request; read or alter the catalog's root and the users |

Another S3 client that is pointed straight at an `http://` store has only S3's own protection: its signed requests can be sent again for 15 minutes.

### The console, and hostile input

- It builds every page from text nodes. Its content security policy allows only its own files, and makes the
  browser refuse to turn any string into markup.
- It sets no cookie and never prompts for Basic credentials, so a browser has nothing to attach to a request
  that another site makes. Requests that the browser marks as cross-site are refused as well.
- Drafts, saved queries and the history stay in the browser's storage after a sign-out, with `<secret>` in place of strings that are named as passwords or keys.
- Its token is kept only in open tabs, which lend it to a new one. Signing out (`POST /api/logout`) ends it, with every token and key of the same sign-in.
  After 16 sign-outs in a day, a user's tokens that are older than all 16 end too.

No port takes a request's body before access is checked, but for the 8 kB in which an OAuth client or the console sends its login. SQL cannot run a program, or reach a file outside the locations. Messages, statements, nesting, connections
and logins all have limits, and a connection that does not log in is closed. Once a port has 1,024 of those (a store's, 4,096), the address that holds most loses its oldest, if that is 2 s old. What one user can make the coordinator hold is [bounded in sum](../docs/operations.md#sizing).
