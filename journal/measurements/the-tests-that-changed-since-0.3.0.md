# The tests that changed since 0.3.0

2027-01-09

An independent reader, who wrote none of them, judged each changed, unmarked or deleted test, audit check, model and golden file from `0afd6f56` to `46064aa3`. The verdicts come from reading, unless a run is named. No new test lacks an assertion.

## Not accepted

**The built-in audit no longer counts a retry's wait for its reader** (`096b1744`). This excuse was added after simulated runs broke `progress`, and has no bound.
The reader made the simulated leader hold each retry for 5 s, with no fault. `peak` on 20 hosts still kept every promise, with a longest stall of 385 ms, while its small p99 slowdown rose from 2.60 to 493. The golden file did notice.
A strict check would count from the sender's open, and leave out only time without a leader. That time breaks `progress` too, and is the open bug C160.

## Mended after the reader objected

| change | now |
| --- | --- |
| K61's unmarked test watched for 1 s, and not a minute. | It has its old wait and assertion. |
| After it had failed, `TestAReleasesBackupRestoresWhole` demanded `unverified` of streams, which the promises forbid. | **It stays weaker.** The old demand was right, and is now the marked test of D230, which D121's fix caused. |
| The tests of a Go block, of claims, of a tunnel and of a pool no longer moved bytes in an outage. | They do again: claims in 4 of 20 rounds, and the pool in 5 of 50. Two need `AnyEntrance`, a cost of K61's fix. |
| Nothing checked that a seal without `received` frees no slot. | A new test does. |
| After two time-outs, some Python tests began to wait for the server's accept, which removed a race. | A new test runs that race 40 times, and allows only a reset or no connection. |

## Accepted

| change | verdict |
| --- | --- |
| **Consensus and operations** | |
| The tests of crash records, and their part of `raftsim`, are deleted. | Obsolete with code that was never released. C141's schedule with a trusted copy stays, unmarked. |
| C10's test is marked again. | Same body and mark as in 0.3.0. Its fix could lose entries. |
| An oversized request must get 400, and not 429, in two tests. | The old status invited a useless retry. As strict. |
| The stored releases include `70aa5d5f`, and check usage and the protocol. Their clock is a day later. | Stricter. The new certificates need that day. |
| The two claims about time until `delivered` are deleted. | Obsolete. One had missed its target in 1 of 3 runs. |
| **Homes** | |
| Tests in `homes` and `tunnel` no longer demand a seal or `delivered` in an outage. | They demanded the bug. Those of many shuffles keep their faults and counts, and now demand no answer in the outage and completion after it. |
| After a restart or a token's end, the registration must survive, and the seal is repeated. | Right, since that seal is no longer confirmed. A new test covers a seal that 0.3.0 had stored. |
| Registrations ask for `provisional`, and the lab's clients drop `WaitForCommits`. | They follow the new default. |
| The tests of `delivered` during a retry, a broken tunnel or an entrance's restart have a live leader. | They would otherwise be vacuous. The first two try both tickets. The retry now runs on another host than its first attempt, and `received` with `accept_broken` rightly completes. |
| A revoked token's hand-over uses a real ticket. A restart must free every slot. | Stricter. |
| `closing_test.go`, four tests of the home's judge, its lost question and its sweep, and `ShrinkQuota`'s test and sample are deleted. | Obsolete with their code. No release wrote that entry. |
| The quota model releases where it shrank. | Stricter: it must also void no ticket. Both shortcuts still fail. |
| The simulator has no early `delivered`, and seals at the leader. | It follows the product. |
| A seal that names an unknown host must fail in an outage. | Harmless, but vacuous now, since every seal does. |
| **Verdicts** | |
| The tests of D121, S47 and C116 are unmarked. | Same bodies. |
| C113's test is unmarked. In it and three others, a retry must wait for the log. | The old steps are now impossible. The new demand is as strict, and the wait is the open bug C160. |
| A new test of listeners stopped demanding a first attempt behind a held retry. | The product lost that too. It is listed as VB12, with no test of its own. |
| The audits lose the excuse `retry-unheard`. | Stricter. |
| Three tests of the idle time-out add `sealGrace`. | That grace is S47's fix. Their tolerances are the same. |
| The test of blocks for a repeated flow adds up its own sum. | Same number, though the limit no longer counts retries. |
| The five golden rows of `peak` changed. | The cost of committing retries: the small p99 slowdown goes from 2.49 to 2.60. Same seed and workload. |
| Pinned formats gain samples, and `state.json` no longer expects `Entered`. | Every released encoding stays. A new leader doubts each restarted agent instead. One of 0.3.0 that is restored beside new agents lacks that guard. |
| **Clients and connections** | |
| Five cases in place demand `unverified`, and not `complete`: two resets, a corked socket and two pods. | They demanded T322. The steps are the same, and two wait 30 s in place of 20 s. A deliberate reset now gives `unverified` with no fault, which widens that term. |
| Go's fan-out calls `CloseWrite`. Python's bare `sendall` must be reset, and other tests use `with` or `shutdown`. So must a wrapper that is closed after its socket. | They relied on a guess that could end a cut stream cleanly. The old shapes are still tested, and must fail. Such programs need a change. |
| One Python test calls `confirm_received` for an unread greeting. | It relied on the block's swallowing bytes. Same assertion. |
| Two tests of tunnels choose their ports. | Drawn ports have other addresses now. Same assertions. |
| Flink's checksum weighs the receiving task. A reader must be reset after an end during a cut. | Stricter. |
| Spark's loop of faults, the engines' frame and several helpers moved, or follow new signatures. | Same draws, limits and assertions. |

## The testers' scripts

Four scripts cannot reach their verdicts any more, so copies were run. In one run each by the reader, every copy showed its bug on `70aa5d5f`, and none on `fb4773ac`. All four are accepted.

| script | what the copy changes | could a correct system run the original? |
| --- | --- | --- |
| Y1 | It asks for a provisional ticket. | No. It asserts that a default registration is provisional. |
| M5 | The same, and it seals in the background. | No. A default `Register` and `delivered` must succeed with every member dead. |
| O7, O8 | It reads the job's result after the cut, which lasts 5 s longer. | Yes, if the block gave up within 20 s of hearing no leader. This one waits, which is correct too. It then fails visibly, and its coflow is still abandoned. |

M7's unchanged script passes vacuously, since it gets no provisional ticket. The copies of GA1, GA5, GA7 and GA10 only ask for such tickets.

## Which limits have a proof

These were the limits of the design at `8411979a`. A cost in speed or availability is no proof.

| ID | proof? |
| --- | --- |
| C140 | **Yes:** [two histories leave the same disks](../decisions/why-recovery-is-safe.md#why-the-other-cases-must-wait). For three members it does not rule out demoting the absent one before the second failure. |
| G34 | **Yes:** [both readings together need more than the floor allows](../decisions/limits-of-the-promises.md#hosts-that-freeze-briefly). |
| T220 | **Yes,** by [its new entry](../decisions/a-reader-cannot-know-its-flows-fate.md). That assumes that each end gets a result in finite time, which `exactly_once` demands of a flow that cannot go on. |
| G35 | In part: if nobody who knows can be reached, and the capacity fell below half. Not waiting for a slow answer is a choice. |
| A73, N30, N32, T346 | No. Nothing can be recovered afterwards, but recording before delivery was rejected only for its cost. |
| C132 | No. The leader could wait. |
| C150 | No. The argument holds only given quotas, which buy availability. |
| T45, T47, T322 | No. The arguments hold only for an agent that does not trace the kernel. |
| A88, T131 | No. Both are choices. |
| K113, T28 | No. Their entries name fixes that were not built. |
| T342, T352 | No. Nothing rules out refusing such connections. |

## A further reader, at `aa9492fc`

| change | verdict |
| --- | --- |
| The built-in audit bounds a retry's wait under a leader. | Accepted. It still excuses that wait in a fault of the coordinators, which the promise does not. |
| The forgotten claim's test has a new set-up. | Accepted. |
| The black-box audit excused a retry that waits for a leader, after 1 of 3 runs had broken `progress`. | **Not accepted:** the old check was right. It has since been restored, but a breach of `progress` that only such retries explain is reported as C160, and fails no run. Nobody has read that form. Remove it with C160. |
| N30's new marked test was deleted, since it sometimes passed. | **Not accepted.** It should be made deterministic. |
| U7's test is marked, since its fix was undone. | **Not accepted,** as CI now bears that loss. The assertion is unchanged. |
