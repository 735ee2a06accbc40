# Our own clients refuse the certificate that our documents make

Broken promise. Fixed.

**How it showed.** `load` and `sql` said `CaUsedAsEndEntity`. `sql` also rejected `sslmode=verify-full`.

**Cause.** By default `openssl req -x509` makes an authority's certificate, which rustls does not accept as a server's.

**Fix.** The recipe says `CA:FALSE`. A certificate from the old recipe must be made again. `verify-full` and `verify-ca` are taken
for `require`, since the shell always checks in full.

**Test.** `tests/test_shell.py::test_our_own_clients_accept_the_certificate_that_the_documents_make`

**Found by** the outside review of 5eb2023.
