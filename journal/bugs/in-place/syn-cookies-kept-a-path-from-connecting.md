# Under SYN cookies, a path that drops option 253 could not connect (GC7)

2027-01-09

**Found by** an independent tester of W2's fix, which caused it.

**How it showed.** With `tcp_syncookies=2`, a dial to a listed port at a host's second address timed out.

**Cause.** The host stops naming itself once it has repeated a SYN-ACK. Under cookies every SYN-ACK is a first one.

**Fix.** A host without pods does not name itself under cookies. Such a connection then runs unscheduled, as it did in 0.3.0, which is part of GC2. [Its fix](lost-syn-acks-freed-a-connection.md) supersedes this one.

**Test.** `TestAPathThatDropsAHostsNameConnectsUnderSYNCookies`.
