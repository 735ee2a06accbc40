# A handover lends a stranger a node's proof

Security hole. Fixed.

**How it showed.** A stranger connected to 8080 during a handover, and also listened at the successor's address, from where they forwarded to a store.
The store took the connection for a node's, and answered the stranger's request. A store also wants a signature, but the workers' port of a coordinator asks for no more.

**Cause.** A latecomer's decrypted bytes were passed on under the key with which nodes prove themselves to each other, and that key names no address or port.

**Fix.** Each client port passes its latecomers on under a key of its own, which nothing else accepts.

**Test.** `tests/test_handover.py::test_whoever_listens_at_the_successors_address_cannot_lead_a_latecomer_to_another_node`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
