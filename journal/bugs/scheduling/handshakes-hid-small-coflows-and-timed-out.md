# Too many handshakes hid small coflows, and slow ones timed out

2027-01-09

**Found by.** CI, in which `TestCrowdedAgentsReopenEachLinkWithOneResumedHandshake` and `TestSmallCoflowsMoveWhileAHostDialsAllOthers` each failed once. Neither test has changed.

**How it showed.** Nine copies of the first, with the race detector on three cores, failed 3 of 18 runs with CI's very message: a few failed dials, and about 550 links resumed.
The second never failed outright here. But its small coflows waited 0.3 to 1.1 s in the median, up to half as long as the wide one, and three quarters as long in runs that were void for stalls. Its limit is two thirds.

**Causes.** Both were traced with a time stamp at each step of each link.

1. One deadline of 10 s covered a whole handshake. On a starved thread a handshake that advanced steadily ran into it, mostly at its own next write, and began again.
2. An agent ran 32 handshakes for each thread. A small coflow got the next turn, but then shared both ends' processors with all those, and so did the reading of its client's requests.

**Options.** The small coflows' median wait is from the second test, alone on three cores. The failures are of the first, with twelve copies.

| | small coflows wait, s | failures |
| --- | --- | --- |
| before | 0.68; 0.45; 0.30 | 3 of 18, with nine copies |
| 4 turns for each thread | 0.10; 0.08; 0.10 | not run |
| 32 to dial and 4 to shake hands, and a deadline for each step | 0.34; 0.37 | 24 of 24 |
| one of 4 turns for both, and a second turn after a slow dial | 0.07; 0.11 | 10, 8 and 7 of 24 |
| **the same, but a slow dial goes on at once** | 3 to 24% of the wide one's wait, in seven runs | **0 of 24** |

The last row ran while the machine lost 30% of its time to other guests, so its seconds (0.19 to 1.39) do not compare. Before, that share was 22 to 48%.
We had expected separate queues to keep both virtues. But the acceptor's deadline runs from the dial, so a connection must never wait for a turn.

**Fix.** A link dials and shakes hands in one turn, of which each thread has four. TLS, the greetings and the header each get 10 s. A stranger still has only the first.

**Cost.** For each thread, an agent begins 800 dials a second to silent hosts, and not 1,600. It begins 40 handshakes a second with peers that are paused or far away, and not 320. A wide coflow opened its 500 links in 1.8 to 2.6 s, and not 1.3 to 2.3.

**What is left.** With three copies of the second test on those starved cores, the agent took up to 9 s to read 2,500 requests, and one void run had a share of 89%. That is A89.

**Tests.** Those two, `TestAHandshakeThatAdvancesIsNotGivenUp` in `agent`, and `TestATurnThatHasRunOutIsTakenAgainAtOnce` in `turns`.
