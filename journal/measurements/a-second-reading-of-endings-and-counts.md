# A second reading of endings and counts

2027-01-09

This is a model's reading, by one that wrote none of the changes. It covers the leader, the registry, consensus, tickets, the wire, the hosts' core and the simulator since 9e688bcb, with the tests of members, disks, clocks, scale and hostile input.
It was made before [counts could reopen](../decisions/a-count-settles.md#reopening), and does not judge that rule or the reader's own mends.

## What it found

| find | shown by | state |
| --- | --- | --- |
| A lost tenant's unreported bytes were billed to a new tenant with its number (the rest of D60). | `TestALostTenantsBytesAreBilledToNoOther` | mended |
| A deposed leader could hide that a member had restarted, so a count could be shown short. | `TestADeposedLeaderGivesARestartedMemberNoMemory`, of the rule alone | mended |
| Members could bill an adopted coflow's late bytes to different applications, by whether they had restarted from a snapshot. | `TestLateBytesOfACoflowThatWasRenamedGoToItsApplication` | mended |
| [A coflow whose hosts were cut off throughout is in no bill](../bugs/counts/a-cut-off-coflow-is-in-no-bill.md) after a failover (N113). | a marked test | mended since |

It found no ending that changes, no count that is too high, no lost stored value, and no wait or structure without a bound.

One false `complete` is left, by reading. A coflow of protocol 12 with no entrance may have had connections. If a program registers its name again after the upgrade, with a caller's number and no entrance, it passes for one of streams and needs no word. That is [since mended](../bugs/endings/a-new-caller-spoke-for-unlisted-ones.md).
The upgrade's steps say to let that release's jobs finish first.

## Proofs

| proof | verdict |
| --- | --- |
| U10 | Accepted. The read sends nothing, so the agent can die between it and any telling. |
| A73 | Accepted. |
| N30, T346 | Accepted. |
| N32 | Accepted, if a stalled disk is no excuse for `progress`. A host that waited for its disk would lose no count. We chose to carry on. |
| U9 | Accepted, if a release must not wait without bound. No promise says so, but the count is flagged either way. |
| RG1 | Accepted, with its conclusion corrected. It said that exact covers the bytes up to the settling. A retry can begin between one host's last report and another's, so it covers each host's bytes up to its own report. This reading missed that the flag was not set again after a failover, which an outside check then found. |
| The majority's word | **A counterexample,** below. Accepted as mended. |
| D60 | Accepted for certificates and tickets. Usage was missing. |
| Named attempts | Accepted. Only a delivery makes the record that satisfies a name, and no older record has its mark. With `received`, a seal of streams waits for no named attempt, which is the job's word again. |
| Old logs | Accepted, by the run below. |

**The counterexample.** There are five members. E leads in term 1 and is paused. A leads in term 2, and D is cut off while A still vouches. B and C hear A cease to. B restarts, E wakes and sends B a heartbeat of term 1, and A dies.
B, D and E elect D. All three remembered some word, and the newest was D's, which vouches. Now only those count who remember the newest leader.

The proof also takes "in contact" to mean at the time T of the promise. A host whose reports lagged, and that then fell silent for 3 s, no longer keeps the leader from vouching.
And a leader that lags, and dies with both hosts' records, leaves a flagged count that is over a second short. `service_rollback` has no such exception, and no design could keep it there.

**Old logs.** The test of snapshots had its stored callers written by hand. So the registry of 9e688bcb itself applied 30,000 random logs of protocols 12 and 13, and wrote a snapshot after each entry.
They had up to six registrations, added entrances, adoptions, redemptions, seals and endings of one coflow, by three callers on three hosts. At every entry, this build's replay gave the same bytes as its reading of that snapshot, and refused the same commands.
With one condition of `takeOlderSeal` removed, 1,761 logs differed. Checkpoints, quotas and usage were not varied; the pinned disks cover those.

## Changed and deleted checks

**Rejected, and replaced:**

| check | why | now |
| --- | --- | --- |
| `TestADuplicatesAbortEndsNoRetryWhoseHostsAreCutOff` | Its seal had come to name the attempt, so it passed with the rule removed. | The seal names none, and it fails without the rule. |
| `TestARemovedHostIsRememberedWhileItsCoflowsAreUnfinished` | It was deleted, though exact counts rest on that list. | Restored, by what the planner is told. |
| `wantEnd` in `test/clocks` | It gave the word wherever it wanted `complete`, so no clock could change its result. | A coflow that is older than an agent must keep a lower bound, and a younger one must become exact. |
| `TestACoflowThatIsRegisteredAsSoonAsItsAgentsAreReadyCompletes` | Likewise. | Its count must become exact. |
| The soak's `tunnel` | It accepted breaks, and checked no byte. | It compares the bytes, and then gives the word. |
| `returnAfterAFailover` | The next leader had come to get the watermarks, which it does not always have. | The marked test of N113. |

**Weaker, and not mended:** `TestAWideShareInPlaceWhoseCreditQueues` passed in 9e688bcb. Its seed, 3320114, is now marked as T91, beside a copy that lacks one fault. That copy is another test, and does not stand for it.
The mark named only `progress`, and matched any further breach. The run also breaks `tenant_share`, by 1.09 s against a limit of 1. The mark now names exactly those two.

**Looser, but only as far as the rules demand:**

- A seal with no word no longer waits for silent hosts, and the word waits for a still connection for 5 s. This covers the planner's tests of cut-off hosts, of a dead agent's late report and of a new leader's exits.
- After a restore, a break that the backup lacks gives `unverified`. So does a refused move to a coflow that is new to its host. Both tests demand the reason.
- A replaced host that hears nobody takes a connection. A new test shows that it reaches no server.
- An unnamed retry on a silent host is not awaited, and a named one is. A retry is not held.
- A first count after a failover may be withheld. The first one that is shown must be whole, as before.
- N30, N32 and N111 demand a true flag or a withheld count. A73 gives the word.
- The rolling upgrade is between releases of one protocol. Stored usage is compared by application once hosts are back, and by day where no disk adds to it.

**Gone rightly, with their mechanisms:** the tests of hosts' answers, fences, entrances' commits, held retries, hosts as witnesses, former numbers and mixed releases. D60's marked test asked equal inputs for different outputs.

**As strict or stricter:** the rest. No other seed or limit of the simulator has changed, and C160's marks are gone. Every test that expects a refused connection uses a ticket that could open one, or demands another refusal by its text.
The stored samples skip only fields of the hosts' proofs. `TestAReleasesBackupRestoresWhole` demands `complete` again, `TestASilentHostHoldsUpOnlyTheCountsThatItMayHave` forbids short counts, and the marks of OJ3 and RG1 have become checks of the count and the bill.
