# A stranger could use up a port's connections, or stop the coordinator

Hole (kn32). Fixed, but for replays of plain S3 requests.

**How it showed.** A thousand silent sockets kept everybody else out of a port until they timed out. And forwarding an absent store's address to another store made the coordinator stop.

**Cause.** Each port stopped accepting at its limit, whoever held the places. Any store with another identity than the expected one was taken for a swapped disk.

**Fix.** The ports for clients, workers, stores and exchanges keep unproven connections in a `Lobby`. A full one turns out the oldest connection of the address that holds most.
Nobody is turned out within 2 s, since a burst from one honest machine looks the same at first. A limit for each address would have refused those behind a load balancer.

An identity that is known to belong at another address of the list is now an outage. An unknown one is still a lost disk.

**Left.** A flood that fills the kernel's queue is a firewall's to stop. A coordinator that is starting knows no identities, so it can still take a forwarded address for a changed list.
S3's signature has no nonce, and honest clients send the same signed request again, as to a presigned URL. So a store cannot tell a replay from a retry. `--require-tls` refuses both.

**Cost.** If over 1,024 logins wait at once, as during an outage, the oldest are closed. Before, the newest waited. Two stores that swap disks under a running coordinator look away until they are put back.

**Test.** `tests/test_strangers.py`

**Found by** the outside review of a3f88f76, in our own list of what is not there.
