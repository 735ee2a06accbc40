# Single sign-on

**Problem.** 450 analysts needed 450 passwords that were made by hand, and a BI server could not act for its user.

**Decision.** A person's first login makes an ordinary account. What a directory says of their groups is stored in it with a date, and counts for a stated time.

## Where a person lives

| Option | Verdict |
|---|---|
| Only in the session, with roles worked out at the login | Not built. Jobs, tokens, owners and each commit's check of its user would all need a second path, and a failover would forget everyone |
| An account in the catalog | Chosen. The random number of an admission stands where a password's verifier would. So shutting someone out is a change of password, which already ends sessions, tokens, queries and jobs |

Every commit rewrites the root. So only the groups that give a role are stored, someone with none gets no account, and a confirmation
that only moves the date is stored once it gains a quarter of its length. The expiry is also checked at each use, so it needs no commit.

450 people logged in by LDAP over 100 connections at once, on two busy cores and an unoptimised coordinator, in one run. Their first logins took 6.4 CPU s of the
coordinator, and the slowest 3.0 s. Their second took 1.3 CPU s, and 0.6 s. The root grew by 305 bytes for each. With two checks of them all, 20 idle seconds took 0.7 CPU s.

## Which group gives which role

Matching by name needs no statement, but whoever can create a group named like a role, or like a local user, gets its rights. So each is granted.
No group makes an administrator, just as no membership does.

## How a token's holder loses a role

| Option | Verdict |
|---|---|
| Roles end with the token | Not built. Keycloak's last five minutes, and queries take forty |
| Ask the provider, with a refresh token or by introspection | Not built. JDBC and psql give us no refresh token, introspection says nothing once the token has expired, and the catalog would hold people's credentials |
| The latest token counts for an hour, and a newer one overrules it at once | Chosen. The console and the shell renew by themselves |
| The token proves the name, and LDAP gives the groups | Built as `--oidc-groups-from-ldap`. The hour becomes a minute, and jobs need no tokens. It is off because the provider's people may not be in LDAP. Falling back on LDAP when the claim is missing would be wrong: Keycloak leaves the claim out for someone with no groups |

An old token must not bring a group back, so the latest date wins. Tokens are dated in whole seconds, and two that disagree in one second give only what both say.

## PostgreSQL's port

The server chooses how a client logs in before it has seen any secret. Asking everyone for the password itself would hide which names are local, but would give up SCRAM
and channel binding for the administrator. So local names keep SCRAM, and a stranger can tell which they are. PostgreSQL 18's OAUTHBEARER is not built: a token as the password works with every driver.

## SET ROLE

PostgreSQL's rule, that a member may set its role, would need a grant for each of 450 people, and gives the server all their rights at once. It works,
but `IMPERSONATE` covers a role's members and gives no right by itself. The user then carries the login with it, so each statement, commit and job checks both, with no new call.
A member who sets one of their own roles keeps their own limits and shares, or that would be a way to shed them.
At first, one person's temporary table or held cursor could be read by the next on a pooled connection. Now no other role can be set while there is one.

## Libraries

`jsonwebtoken` from 10.4 on turns on `zeroize/derive`, and the TLS of `ldap3` turns on features of `syn` and `displaydoc`. `cargo tree` showed that either rebuilds nearly
every crate, and the latter adds nine, to parse certificates for Kerberos. So `jsonwebtoken` is held at 10.3, and `ldap3` speaks through a socket pair to our own TLS.
`openidconnect` was not tried: we make five kinds of request, and must check dates by the cluster's clock.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Names, and changes of the directory

A directory is never asked about a local user, so `admin` gets in while it is away. It cannot take over a local name, or the name of an earlier person until `DROP USER` frees that.

| A person who came by | Loses a group's roles |
|---|---|
| LDAP | At the next check, every minute (`--directory-check-seconds`). If LDAP is away, all go within an hour of its last answer (`--directory-trust-seconds`) |
| A token | At their next token, which the console and `crossdock sql` show every five minutes. All go within that hour after their latest token was issued |
| Both | Once neither gives it |

Losing a group cancels the person's queries and jobs. Losing the last also ends their sessions and tokens.
So for jobs that outlast a sign-in, use `--oidc-groups-from-ldap` or a local user. A view reads with its owner's rights, so give shared ones to a role.

### `SET ROLE`

The session then has ana's rights alone, and `system.audit` has her in `user_name` and the server in `acted_by`. As in PostgreSQL, anyone may also set one of their own roles, and then sees only the queries and jobs that they ran in it.
A transaction that has changed something keeps its role, and temporary tables and cursors must go before another is set. `RESET ROLE` drops a person's temporary tables. If people can type SQL into the session, name the role at the login, after which it cannot change:
`options=-c role=ana`, or on Flight the header `crossdock-role`.
