# By default, rows and passwords cross the network in the clear

Security (kn27, and the sign-out of kn32). Fixed.

**How it showed.** Whoever was on the path could read and alter rows, and overhear passwords and tokens on 8080 and 8815. A token went on working after its user had signed out.

**Cause.** TLS followed the stores' URLs, and the manual's were `http://`. A token was only a signature, of which the coordinator kept nothing.

**Fix.** The coordinator encrypts rows unless it and its stores are on loopback, and workers follow the flag that they already got for the exchange. So a store's URL need not change.
`check_way_of_password` stands before every use of a password or token. Each sign-in has a serial, which all that descends from it shares, and a sign-out is a commit to the user's account.
An account lists 16. Refusing more would leave a token alive, so a full list also ends every older sign-in.

**Cost.** TLS's CPU, which [locks-on-the-doors.md](../locks-on-the-doors.md) has, and an upgrade step for clusters without a certificate. A refused password has crossed the network once.

**Left.** The rest of kn32: replays of a plain S3 client's requests, and strangers who use up connections.

**Test.** `tests/test_safe_defaults.py`, which listens on the store's wire. Its first version logged in by Flight from the test's own process.
The driver's threads were then outside the private network, and in one run something else answered at that address with 404. It now uses a process of its own.

**Found by** the outside review of known issues at a3f88f76.
