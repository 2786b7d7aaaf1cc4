# A port missed a handshake whose socket had changed hands (K121)

2027-01-06

**Found by.** A tester of [K111's fix](other-sockets-held-up-a-port-for-one.md), which had brought it in.

**How it showed.** A socket connected as another user's, was given to the port's owner with `fchown`, and wrote before its handshake had ended. The port closed, and the coflow completed without those bytes.

**Cause.** A port skips its search for handshakes if each of the owner's SYNs has become a connection. That SYN had counted as a stranger's.

**Fix.** A port at which any other user has called always searches.

**Cost.** Another user who calls at a `once` port in time brings back K111's delay for that connection.

**Test.** `TestAHandshakeThatPassesToThePortsOwnerIsNotMissed` in `internal/agent/tunnel`.
