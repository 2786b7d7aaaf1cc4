# TestPromises failed after an election that nobody had injected

2027-01-10

**Found by.** An outside run of CI on 4a697af4, on a noisy machine.

**How it showed.** Two counts were withheld at 5.11 s, "with every host heard". The first fault began at 5.16 s, where it begins at 2.6 s on a calm machine, and `c2` led. The test waits for a healthy cluster before each fault, so an election had just ended.

**Tracing.** We stopped processes of the unchanged test from outside, before its first fault.

| what was stopped | runs | counts withheld before the fault |
| --- | --- | --- |
| the leader, for 0.5 to 0.9 s | 3 | none, although another member took over |
| both followers; the leader and a follower; everything; each for 1.2 s | 3 | none |
| one agent for 0.8 s, and then the leader | 1 | none |
| one agent for 0.9 or 1 s, and then the leader | 2 | **21 and 18, with the same words** |

Our first guess, that any election would do, was wrong. A leader vouches for the log's counts while they are fresh, and its successor then withholds nothing. The stalls must first make the counts stale, and then depose the leader. The failing run had eight stalls.

**Cause.** The test. The new leader had heard no host yet, so `service_rollback` lets it withhold a count. The checker took "no fault was injected" for "every host is heard".

**Fix.** The checker reads from the members' logs when each began to lead, and allows a withheld count for 2.5 s from then. After an injected fault it has always allowed 3.5 s. No limit, load or seed has changed, and a count that is withheld at any other time still fails the test.
With the last row's stops, two runs then had no breach of `service_rollback`. Both still broke `progress`, as they had before, since the test did not know that we had stopped an agent.

**Test.** Two more cases in the test of planted defects: a count withheld at an election passes, and one withheld 4 s later fails.
