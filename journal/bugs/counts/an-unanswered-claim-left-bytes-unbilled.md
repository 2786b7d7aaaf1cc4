# An unanswered claim left bytes unbilled (LB2)

2027-01-10

**How it showed.** The client's agent died while its claim waited for the server's, and `usage` had 0 of the 100 KB that moved next.

**Cause.** On a listed port the opener's host bills all bytes but a claim's part, which the coflow's count has. Both hosts add to that count, and the opener learnt where the server's part begins and ends only from the server's agent.
Without that word it gave up all that was due. We listed each way to lose the word, and wrote a test for each. Every one was wrong, some upwards.

| case | moved | billed before |
| --- | --- | --- |
| both agents die before the answer | 600,000 | 300,000 |
| the server's agent takes the claim up after the client's has died | 600,000 | 623,552 |
| the claim times out | 600,000 | 596,928 |
| both agents die under a claim, and the server's host forgets it | 600,000 | 500,000 |
| the server's agent is down for over a minute across a release | 800,000 | 1,000,000 |
| a standing claim, on any port, with either agent down | 800,000 | 600,000 to 606,144 |
| eight claims that race with kills | 1,600,000 | 1,391,240 |

All are now exact.

| option | verdict |
| --- | --- |
| Ask the server's host what it has counted. | Not built. Both hosts would keep a record of each ended claim, through restarts and with no bound, since the other may be away for days. |
| The opener bills all bytes, and the ledger leaves out the counts of such connections. | Not built. Every watermark, sum and checkpoint would need a second number. |
| The judge names the server's first byte. | Not built. An earlier claim may have counted it, and the end would stay unknown. |
| **The judge decides, and the server's host counts only what the judge has accepted.** | **Chosen.** A watermark is absolute, so a count that waits loses nothing. And it is a maximum, so the judge can raise the server's without asking. |

The rule is at the top of `parts.go`. It applies only to listed ports, so other claims count as before.
A standing claim has no count. Its receivers billed what their cores saw, which misses the floor. Now the opener bills it on a listed port, and elsewhere each host bills what it has sent, by its note.

**Cost.** On a listed port a promised claim's way back has a Resume again, which is one message. Its note is some 70 bytes longer.

**A wrong guess.** The first test of unanswered claims passed on the old code. It waited for a metric that does not exist, and so for the claim's timeout.

**One more.** With a restart of the opener's agent added, the test of a long absence billed 300,000 of 800,000. A release had reached the new agent before it had looked up the hosts' addresses.
So it took the connection for one that leaves the cluster, and let it run free and unbilled for good. Such a connection is now held until the first sweep.

**And one in the mend.** A paused agent noticed its absence only at its next heartbeat, and could count first. 3 of 20 runs then billed 1,000,000 of 800,000. A count now reads the clock itself.

**A count that was 4,337 bytes short.** `TestPromisedClaimsAreCountedExactlyThroughKillsAndPauses` failed so once on a listed port, on very crowded cores. 84 further runs did not repeat it, so the cause is a guess.
They showed some four claims in each run that a restarted server did not count, since the judge had ended them. The judge's count was then the only one, and a kill can take that. The server now counts a claim that has closed in good order whatever it hears next, and its note says so.
The guess was right, and its mend has [been replaced](a-kill-took-a-finished-claims-count.md).

**A FIN taken off twice.** With no fault, 4 of 600 short connections were billed a byte too little. The hook had seen a FIN or its ACK, but the socket had ended before TCP added that to its total. The slot now has each direction's first sequence number, which shows whether a total has the FIN.

## A crash

The kernel's totals and the book go with the host. The disk has all but the last quarter of a second, and nothing that moved while the agent was down.
No design can know those bytes in general. Let the server's agent be down, and let run A move no byte after the opener's last sync, and run B move some. Then both hosts lose power.
The surviving state is the same, as in [T346](../../decisions/counts-that-nobody-can-know.md), and holding the bytes back would break `floor`. A living server's agent could make up for one crash, but only by a second set of books that the ledger must reconcile.

So the answer says that it is a lower bound. An agent that has had a predecessor and finds no book in its kernel adds a row of no tenant to its first batch, and the leader does so for a host that is removed without a drain.
That needs no new format in the log. `GetUsage` leaves the row out, and names its day to every tenant, since nobody knows whose bytes were lost. An agent without `in_place` has no kernel's book, so each of its restarts sets the flag.

## What was left

All three have since been [staged and mended](an-aborted-claim-had-two-ends.md).

- A released claim whose coflow is cancelled stops counting at once, so its bytes that are under way can be in neither the count nor the bill. That count says that it is a lower bound.
- If two living agents cannot reach each other for a minute while a released claim's connection goes on, the server may count what the judge then bills. That is from reading, and was not staged.
- Bytes of a coflow whose count has settled are billed by their receiver's agent, and so not while that is down.

**Tests.** `parts_test.go` in `agent/inplace`.
