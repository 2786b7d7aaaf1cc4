# A test's dials overlapped, and one got a cookie

2027-01-10

**Found by.** A run of CI, and one earlier run on crowded cores.

**How it showed.** `TestRepeatedHandshakesFailNoCoflow` waited two minutes for a `finished` event, with nothing in the logs.

**Wrong guess.** A tunnel that never reports its end, since counting and the job's word had just changed. Neither had a part in it, and every connection that was accepted had finished.

**Trace.** The same steps at 40 ports at once, 24 times, left 13 of the 960 ports with four connections of five. At each of the 13, `ss` showed one client in `FIN-WAIT-1`, repeating its FIN, with no socket and no request on the port's side.

**Cause.** The test shortens the backlog to 2, and dialled four times at once. If two handshakes overlapped, the kernel's queue of requests was full, and a third SYN got a cookie. Its ACK then found the backlog full and was dropped.
The client closed, so it had only its FIN to repeat, which a port drops until it knows the client's user. The kernel keeps nothing of a cookie, so it never asked for the ACK again.

The product does here what it is specified to do, and what `TestACookiesHandshakeIsNotMissedByAPortThatCloses` demands: the port has dropped a segment, so its coflow ends unverified.
With the usual backlog it takes 4,096 unfinished handshakes and a full backlog at once.

**Fix.** Each dial begins once the last is in the backlog. None of 1,920 ports then missed a connection. The fourth SYN is now always dropped and repeated, which is what the test is about, and was left to chance. Its checks are the same. A test that waits in vain for an event now shows those that came.

**Cost.** None.
