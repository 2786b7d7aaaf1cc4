# A second reader of tests, proofs and excuses

2027-01-09

An independent reader, who wrote none of them, judged these up to `75cd8212`. The verdicts are model-labelled, and come from reading unless a run is named. The reader built none of the fixes that it suggests.

## Tests that changed since `7b89d1b3`

| change | verdict |
| --- | --- |
| `TestStarvedConnectionsKeepMoving` counts from each first write. | Accepted, since nothing is backlogged before. Its first change, smaller buffers, was rejected and is undone. |
| The tests of steering and the doctor measure against a lone flow. | Rejected at first, since a bug that halves every port would pass. Accepted now that the old limits hold unless an independent probe finds the machine late. There they are **looser.** |
| `excuseHeldRetries` | Rejected at first, since a follower's fault excused the wait. Accepted now. It still **overlooks C160,** a little more of it since VC3's fix, and the README says so. |
| VB3's test is unmarked, and first finishes the upgrade. | Rejected at first. Accepted now that the cases before the upgrade are listed and marked as AB5. |
| OB3's test demands that a namesake is refused. | Rejected at first. Accepted now that one test uses the API, and the rest is listed and marked. |
| A second writer's abort may be reported, as unproved. | Rejected at first, since it allowed a false `complete`. That fix is undone, and VC1's test is marked. |
| RC1's test is marked again. | Accepted. Its fix caused a false `complete`, which a new test forbids. |
| A claim's test allows for the time until it looks. | Accepted. The old one counted granted bytes. The limit is lower for any look within 60 ms. |
| W3's test asks for no detaching, and O1's reads a window. X92's runs in virtual time. | Accepted. Each still checks its bug's cause. |
| `wasLeftBehind` (C161) | Accepted. The old check was wrong, since a higher attempt had satisfied the seal. Stricter than in 0.3.0, with a planted case on each side. |
| The black-box audit loses `withoutHeldRetries`. Real runs count from the call of `Receive`. | Stricter. |
| The listener's test lets `Accept` return, but no byte. | As strict for C113, and adds VB12. |
| The oracle of retries counts each attempt. | The old one demanded VB1. |
| The agent's hung disk holds up successes. | Accepted. The old test demanded A73. All bytes must still arrive. |
| A power cut with a sick disk starts a leader, and waits 30 s in place of 10. | Accepted. No success could come otherwise, and a lost one never completes. It adds a failing disk. |
| A late host is away 13 s in place of 6. | Stricter. |
| Three tests know the health `Silent`. | As strict. The shares that they demand are unchanged. |
| Python's answered writers call `write_eof` to stay under 100 files. | Accepted, **though looser:** the old bound demanded QB4's early end. The old program must still succeed. No test reaches the new bound of 4,096. |
| Go's `endless` returns its own error. A killed tunnel has no warm-up. Restarted homes get no repeated seal. | Stricter. |
| RA2's test chooses its leader. | Accepted: a member cannot know what its log lacks. It also checks the new token. |
| `awaitDials` asks the kernel another way. Marks are removed, cases and samples added, and helpers moved. | As strict. |
| The golden figures | They are those of 0.3.0 again. |
| The stages' order, and `runbench` with `-parallel 2` | Accepted. No package, limit or seed changes, and the promises ask for a size that the machine carries. It mends neither T341 nor T343. |

## Proofs

A cost in speed or availability is no proof. The authors have withdrawn each rejected argument. U26's bug is mended, and the README lists the others as open.

| claim | verdict |
| --- | --- |
| [C160](../decisions/which-retries-need-a-leader.md) | Sound for two hosts that are cut off from all. **No proof for a plain outage,** as it admits. That is a regression of `progress`. |
| [C132](../decisions/a-new-leader-knows-or-waits.md) | **Rejected.** Linearizability sets no deadline. The look-up could fail until the host is heard or removed, as after a known lag, or show no count. |
| [A73](../bugs/counts/a-success-was-told-before-its-sync.md) | **Rejected.** A success could wait for the log under a leader, and otherwise for a third agent. It holds only for two hosts that are cut off from all. |
| [D230](../bugs/counts/a-restore-leaves-streams-unverified.md) | **Rejected.** It needs old disks and reboots, while a plain restart could keep the record in memory. A registration for streams alone closes all of it. |
| [T47](../bugs/endings/a-reset-writer-was-taken-for-a-stranger.md) | **Rejected.** An agent with no capability could open no port, unless told that its host has one user. |
| [U26](../decisions/what-the-model-of-trust-leaves-open.md): a JWT's standing ticket | **Rejected.** After `issuer remove` its holder is a stranger, and takes of the tenant's share for 14 days. The ticket could be revoked with its issuer. |
| U27: a join at an existing address | **Rejected.** That token may only take a free name, yet stops tunnels to another host. A living host's address could be refused. |
| The rest of U26 and U27, U28, and U29's `HandOver` | Accepted as within the model of trust. |
| [U6](../bugs/log/an-old-disk-revives-a-coflow.md) | Accepted. A majority's writes are lost. |
| [N30, N32, T346, U9, N110, N111](../bugs/counts/counts-that-stay-short.md) | Sound only for outages and hung disks. They stay open. |
| U24, U25, U29's overload, X92, T322, U2 | No proof is offered, and all are listed as open. A Go block could demand `CloseWrite` always, and `send` could run its producer. |

## The promises since `70aa5d5f`

| change | verdict |
| --- | --- |
| A restore needed "about the right time". | Rejected, and withdrawn. It is the open bug D60. |
| P106 left out a cut handshake. P141 admitted `unverified` with no fault. | Rejected, and withdrawn. They are the open bugs T411 and T410. |
| P90 was "tested". | Rejected, and withdrawn. V2 and T341 break it. |
| The exception to `service_rollback` | It now names C132, which was listed before, and is narrower. |
| P127, P18, and the limits that became open bugs | No weaker. |
| P13 and P148 | Their words are unchanged. The verdicts state what the fixes of K61 and U3 cost. |

## Limits and excuses that followed failing runs

| commits | what | verdict | in the README? |
| --- | --- | --- | --- |
| `10b3f5b1` | Counts can roll back. | Narrowed. The rest is a bug. | C132 |
| `68a16e56` | The job may vouch. | Sound: a connector may pass on its receivers' word. | |
| `962281b2` and four more | racks | Undeclared: sound, as no share is promised there. Declared, with no leader: **a bug,** with no marked test. | U34, G83 |
| `75d5b0fe`, `38d0f6dc` | TCP's repeats; a pause of 4 s | **Bugs.** | U30, U32 |
| `b4ca00ee` | a missed connection; an urgent byte | Gone. | the rest: VB13, AB5 |
| `c742e5fe` and two more | "limits of the design" | Gone. T300 is mended. | T322, T342 |
| `83f51e07` and two more | 3 s for a final count; cuts and silence | Sound. The count is still checked, and the faults are of the coflow's own hosts. | |
| `f6c83213`, `6cb30889` | a pause of 55 s | Sound. It is of an own host, and `failed` needs a broken connection. | |
| `606146bd`, `e160bb21` | an entrance's fault; `retry-unheard` | Sound; gone. | |
| `5cac891c` | the audit's exceptions | `sender-misinformed` and `connections-unnamed` are sound. `count-unknowable` **hides a bug.** | N30 |
| `deaa051b` and four more | the busy audit | Priorities as deployed are sound. Yielding spinners are optional. Counting allocations of 20 ms as stalls **can hide bursts.** | T343 |
| `6814eeb3` | bytes dated anew | Sound, with a test. The cause on 50 hosts is only inferred. | V3, U30 |
| `2bcf2d4f` | `tcp_sent` every 50 ms | Still looser, and **can hide an excess.** | U30, but not this gap |
| `d2698804` | late heartbeats | Sound. It still fails on any new term. | |
| `72e5d465` | Pausing may gain 1.25. | Fitted to the result, but it hides no broken promise: only the slice is guaranteed. | T342 |
| `30262786` and four more | tests of limits | C113's is gone. G34 and T220 are sound. N30, N32, C132, A73, T28, T45, T131 and N110 have marked tests. **K113, T47 and G35 have only tests that pass.** | all the bugs |
| `d88f7830`, `f18d60f0` | named entrances | **The gap stays:** the outside audit's load adds no entrance. The built-in load does. | VB13, but not this gap |
| `d9a15484` | T210 and K61 dropped | Gone. | T210, VB13, AB5 |
| `32051c3a` | G84 dropped | Sound now. The seed's `unverified` followed a pause of an own host. | G83 |
| `e372a92a`, `9a9376a1` | A89 and T310 dropped | Gone for A89. T310 left again after two mends, though its first case has no trace. | A89 |
| `d45e34ac` | counts dropped | Gone. N33 is mended, with only a unit test. | N110, N111, K113 |
| | guards that are off | `WaitForCommits` and `ConfirmExplicitly` are sound. Clear payload and the open port are **holes.** | U22, U23 |
