# Results in parts that share an ADBC connection stall for 30 s, and some are cancelled

Hang. Fixed (ex6).

**How it showed.** Six threads read 200 MB each on one connection with `crossdock-connections=2`. Some got 57014, "the client did not ask for part 1".

**Cause.** ADBC opens all of a result's parts at once, 48 on each socket, and shares those sockets among a connection's results. A socket
allows 64 calls. Later parts took the places, and waited for earlier ones that could not be asked for.

**Fix.** A connection has one result in parts at a time. Another that begins meanwhile has one endpoint, on the connection's own socket.
A higher limit of calls would only move the stall, and sockets for each result would have no bound.

**Cost.** Those other results travel on one socket.

**Test.** `tests/clients/test_flight_parts.py::test_results_can_be_read_side_by_side_on_one_connection`.

**Found by** the outside test of the exchange at ff99bbb2.
