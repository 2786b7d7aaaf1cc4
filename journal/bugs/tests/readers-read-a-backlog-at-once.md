# Readers read a backlog at once, and no port was overfilled (A92)

2027-01-06

**Found by.** The outside audit, once in twelve runs.

**How it showed.** A host's readers got nothing for about 45 ms. Then they read 131% of the port in 100 ms, and 95% over 160 ms. The record showed no grants.

**Cause.** Bytes that have crossed the port wait in the client, a megabyte for each flow, until the program reads them. A reader that runs late finds them all at once.
On real processes, six flows filled a port of 200 Mbps, and something was stopped for 45 ms, ten times. These are the peaks in any 100 ms:

| what was stopped | granted | read |
| --- | --- | --- |
| the readers | 102% | 148% |
| the receiving agent | 103% | 109% |
| the senders' agents | 103% | 104% |

Of these, only late readers give the picture that the audit saw. A gate that has stood still does not make up for the lost time.
The audit forgives a reader's lateness only if a probe in its process was late too, which need not be so when one thread waits for a core.

The tester who checked every promise found a second way to it (A113). An append to the receiver's file of marks was held up for 70 ms, and in six of six tries the readers then read 151%.
Payload waits for that append for up to 50 ms, after it has crossed the port, and is then handed over at once.

**Fix.** None is needed. `port_capacity` bounds what is granted, and not how fast a program empties its buffers, so it held in every case.
The grants of the audit's own run cannot be recovered. Its other measure, the bytes both written and read within a window, held there.

**Cost.** None. The audit's check is unchanged, so it may raise this alarm again.

**Test.** `TestABriefStallBringsNoBurstOfGrants` in `test/e2e` holds the grants to 105% in all three cases, and logs what was read.
