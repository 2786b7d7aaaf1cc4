# Records, bills and external servers, checked from outside

2027-01-10

A reader who wrote none of the code recorded what clients sent and got back while nodes failed under load. It found no wrong byte, no reset and no wrong record.
Bills of `external` connections were wrong without saying so, with no fault at all, and are mended. XF1 to XF4 are open, and one run of the audit failed on too few cores (XF5).

## What ran

Three coordinators, three agents and a server with no agent were real processes, in network namespaces with links of 100 Mbps. They had three cores, on a machine whose load average was 90 to 190, so rates are only hints.
Clients of five Unix users checked every byte of kept and fresh connections: to that server over IPv4 and IPv6, to listed ports, and under claims. After each phase they closed, and each tenant's bytes were compared with `usage`.
They used only the commands and the agent's API. The harness is not in the repository. Its first check of records after a failover crashed on a misspelt field, and was run again on a new cluster.

| code | faults | exchanges |
| --- | --- | ---: |
| `b2bc9589` | none; an agent killed, paused and stopped; a leader killed and paused; the off switch; `in-place remove`; `host drain --release`; a policy that lists a busy server | 9,412 |
| `0c2b6ed8` and the mend of bills | a leader killed and paused; its store wiped; all coordinators killed, and one store damaged; agents killed beside a cap | 4,171 |
| the same, and the mend of the FIN | none | 3,005 |

## Verdicts

| promise | verdict | evidence |
| --- | --- | --- |
| P67, P180: an agent's death resets nothing, and the server sees only a smaller window. | held | No client or server saw an error or a wrong byte. |
| P149: `usage` counts each byte of a claim once. | held | Exact after every phase. |
| P149, for unclaimed connections. | **broken** by a byte (XF3), mostly mended | See below. |
| P149, P180, for external ones. | **broken**, mended | See below. After the mend it was exact through kills of agents and coordinators. |
| P149: it says so if records may be lost. | held | It said so while an agent was down, and after `in-place remove`, the only phase that lost more. |
| The cluster's own hosts are left out of `external`. | held | With their whole network listed, no byte was billed twice, and none of an unlisted port. |
| A policy lists a server with no restart, older connections too. | held | One fell from the whole link to under its cap. |
| P165: a cap holds, also while an agent is down. | held on `0c2b6ed8` | A cap of 10% gave 9.8% to 10.1%, or less, over 3 to 5 s. On `b2bc9589`, whose two floors were apart, it gave 12.2%. Single seconds were not judged. |
| P165, P180: a cap lowers no other tenant's floor. | **broken** (XF1) | See below. |
| The off switch, a release and `in-place remove` free external connections. | held, but for XF2 | They filled the link in the first reading, 1 to 1.5 s later. |
| P168: an ended coflow has one record, which survives failovers. | held | All 359 and all 549 had one, with the right tenant, name, state and bytes, under each of three leaders, after a wiped and a damaged store too. |
| P168: an answer that may lack records says so. | held | Each change of leader was named as a gap. Two readings under load lacked 5 and 3 records, but the harness took its list of ended coflows after the answer. With that list taken first, none of 48 answers lacked one, across a kill. |
| P168: it names the tenants ahead. | looked at only | Those that were read named the one rival, and no record's parts exceeded its wait. |
| P169: a tenant sees only its own. | held | Five tenants' `list` and `usage`, and eight ways to ask for another's by ID, name, application or `--tenant`. |
| P169: a damaged history stops nothing. | held | The jobs went on. |
| Bad input gets a clear error. | two mends | Of 31 policy files, 30 times and 13 other calls, `external = "10.9.0.7"` was told to be a table, and `usage` printed an empty bill for days in reverse. `list --tenant` with an unknown name lists nothing, with no remark. |

Not checked: pods, racks, minimums, long round trips, sums of tiny coflows, records of failed ones, a full disk, `keep_for`, the dashboard, and a reboot.

## Breaches

**External bills.** The kernel billed from a socket's own counts, and only when that socket sent a segment. One that has closed or is reset sends no more. Each case had 20 connections:

| case | moved | billed |
| --- | ---: | ---: |
| an upload of 5 KB, which the server then resets | 100,000 | 0 |
| an upload of 5 KB, and a close | 100,000 | 35,000 |
| a request of 5 KB from the listed host, and its answer | 102,000 | about 2,000 |

Those were read 3 s later, when some bills were still on their way. Every other connection paid 2 bytes for its FINs. The package's tests allowed 0.1%, on large objects, and so saw none of it.
Each direction is now billed by its receiver's ACKs, also those that arrive, and an accepted socket from its first byte. `TestABillIsExactHoweverItsConnectionBeginsAndEnds` got 0 of its 100,000 bytes before, and passed 20 times after.

**XF1.** The agent gives all external connections the lower of the floor and the lowest cap in use, and the capped tenant's other connections fill the same tally. With a dead agent and one tenant busy at its cap of 10%, another tenant's download fell from 88% of the port to 0.2%.
With no cap in use, on `b2bc9589`, it had 40%. A mend needs a mark on each capped account, and the two tallies that [the other connections have](../decisions/caps-at-the-floor.md). The test is `TestACapLowersNoOtherTenantsFloor`.
It has since been mended so. The agent marks each account whose tenant has no cap, and the others draw on the capped lanes' tally as well. A user with no account may be of any tenant, so it must share the cap, or a new cgroup would escape one.
The test had such a user, and now has it connect once before the kill. `TestADeadAgentsHostKeepsItsCapAlsoForANewUser` checks the other side.

**XF2.** The off switch reaches a dead agent's host in a signal, and a server with no agent sends none. A capped download stayed at 4% of the port. With one connection to another agent, all ran free. The test is `TestTheOffSwitchReachesADeadAgentsHostWithOnlyExternalConnections`.

**XF3.** 1,833 short unclaimed connections were billed 14 bytes too few. `Conn.Delivered` took a FIN off TCP's count once a packet had shown it. The likely race is that the socket ends in between, and never counts that FIN. Pausing the agent did not stage it. It has since been [staged and mended](../bugs/counts/an-unanswered-claim-left-bytes-unbilled.md).
It now goes by the socket's own flag, and 3,005 connections lacked 1 byte. That is one run of each, minutes apart. The rest is not traced, and has no test. A skipped tracepoint, which leaves the last counts stale, would explain it.

**XF4.** The manual says that external bytes do not count on an uplink. We did not run that, and it has no test.

**A flaky test.** `TestIPv6IsHeld` failed once with refused connections. Go probes the stack once in a process, and the distant store's namespace had no loopback. A listener on `[::]` is then one of IPv4 only, as a small program showed. That namespace now has its loopback.
`TestHundredsOfPooledConnectionsAllGoOn` failed once on starved cores, since a client had dialled twice. Go's transport closes a sound connection if its writer is 50 ms late, so the test now allows a dial for each that the client itself has closed with no error seen. That cause is a guess: 20 further runs closed none.

## Other runs

`test/kernels/run` **failed** on these cores: on Linux 6.1 an agent took 55 s to start, and `TestBothDirectionsAreScheduledAndCounted` ran out of time. We stopped 6.12 in its last test, after it had passed the others. With both mends, 6.1 then passed the verifier's test and the external one alone.

**XF5.** One run of [the audit](../../test/audit/README.md) in place, seed 64102 on `d1f8dfcf`, **failed**. It had 56 faults and 3,306 coflows. The audit asks for seven free cores, and trusts stalls only if applications wait for a core for under 2% of the run. Here they waited for 60%. It was not run again, and has no test.

| promise | verdict |
| --- | --- |
| `exactly_once`, `complete_after_ack`, `registration_durable`, `no_silent_drop`, `port_capacity`, `tenant_share`, `no_crash` | held |
| `floor` | void: the check missed its planted defect |
| `progress` | **broken** 56 times, by pauses of up to 1.29 s with no excuse |
| `service_rollback` | **broken** 9 times. Four counts were over a second behind, at most 3.3 s. Five final counts still said that they were lower bounds at the run's end, although their coflows had met no fault. The one that we read was whole, 7.5 s after its end and 14 s after two hosts' reboot. That is not traced. |
| `availability` | **broken** once: `member remove` was refused, since no other member counted as healthy |
