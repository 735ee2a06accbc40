# The shell's history keeps secret keys

Security hole. Fixed.

**How it showed.** `CREATE CREDENTIAL` was saved with its `secret_access_key`.

**Cause.** Only lines with the word "password" were left out.

**Fix.** So are those that mention a secret, a token or a credential, or give options to a location or a catalog. It goes by
words, since a mistyped statement holds the key too.

**Test.** `tests/test_shell.py::test_the_history_holds_no_key_and_replaces_nobodys_file`

**Found by** the outside review of 5eb2023.
