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
