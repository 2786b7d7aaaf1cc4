# Every change and known issue of release 0.2.0

2027-01-05

These lists stood in the changelog and the README. The issues say what was tried for each. [The known issues](../../docs/known-issues.md) are those that remain.

## Known issues

These bugs are open. Their tests are expected to fail (A191 and T272 have none of their own), and `make test-all` runs and lists them. The [journal](../bugs/README.md) has those that were mended.

### Tunnels and pools

| ID | what a user sees | how likely | what was tried | test |
| --- | --- | --- | --- | --- |
| T130 | A coflow completes without the bytes that followed a `move` which the agent would have refused, since the pool had opened nothing for that tenant. The owner sees its connection reset. | Very low. The owner must hold the tickets of two tenants and break [that rule](../../docs/reference/agent-api.md#pools). Before the agent has read the order, it must then die together with its survivor, or the pool's tenant must have over 10 MB of orders waiting on that host. | [Nothing then tells such a pool from any other](../bugs/endings/a-seal-overtook-a-move-to-a-new-tenant.md). It stays by choice: the cures let any tenant fail or [hold up](../bugs/endings/a-flood-of-orders-held-up-all-seals.md) all others' coflows, or make each move wait for an answer. | `tunnel: TestAMoveToANewTenantThatDiesWithAgentAndSurvivorMakesNoCompleteCoflow` |
| T131 | A coflow fails although both programs have read everything, because the link between the agents failed while its pooled connection was idle and not parked. | The owner must leave the connection unparked for over a second of the cut. Nothing is lost. | Both agents see [the same as of a client that waits](../bugs/endings/a-failed-dial-came-before-the-park.md) for the rest of its answer. It stays by choice: if neither were reset, that client could try no other way past a dead agent for a minute. | `tunnel: TestAFailedDialFailsNoCoflowWhosePooledBytesWereAllRead` |
| K61 | A coflow completes without a connection, because its seal names only flows. | Very low. The job must hand its ticket to a host that no registration names as an entrance, and leave `tunnels` out of its seal. The leader must not have heard of the connection, which is brand new or on hosts that are cut off. | [Such a seal now asks the registered entrances](../bugs/clients/a-seal-of-flows-ignored-the-registered-entrances.md), which covers the blocks, Spark and `forward` without `--ticket-file`. To doubt other hosts, every coflow would have to wait for every host, also a dead one. Or a ticket would have to say whether it may open connections, which changes every client. | `tunnel: TestASealOfFlowsAloneHidesNoConnectionOfUnheardHosts` |
| D128 | A coflow completes without the bytes that followed a `move`, because its ticket was signed by an authority that the agent has retired, or does not trust yet. The pool's owner gets `broken`, and its client a reset. | Low. An operator must take a step of a rotation early, as after a leak. That ticket must not be among the last thousand that the agent has checked, or the agent must die before it reads the order. | [A ticket that it has checked now fails its coflow](../bugs/tunnels/a-retired-ticket-hid-a-refused-move.md). Believing others was tried, and let a revoked token fail its tenant's coflows. | `members: TestAMoveWithARetiredTicketFailsACoflowThatIsNewToItsHost` |
| D121 | A coflow that had failed for a broken connection completes after a `restore` or `recover`. | Very low. As in K61, no registration may name an entrance, and the seal must leave `tunnels` out. The job must repeat that seal after it was told of the failure. | [Nothing that is left](../bugs/log/a-restore-hid-a-loss-from-a-seal-of-flows.md) tells it from a coflow of streams, which must outlast a restore. | `members: TestARestoreHidesNoLostUploadFromASealOfFlows` |
| K100 | A coflow completes without the last write of a pooled connection's client, after its server or its pool had closed. The client gets a reset in place of an answer. | Very low. The client must hold that write back, as with `TCP_CORK`, or the agent must lack `CAP_NET_ADMIN` or find the connection's port taken. The write must fall in the microseconds between the agent's last look and its reset. And no order with `written` may follow within 200 ms. | [The agent now counts every segment that meets the reset](../bugs/endings/a-write-fell-between-a-look-and-a-reset.md). Bytes that were never sent leave no trace. A close in place of the reset would let an idle client hold its coflow open for ever. | `tunnel: TestACorkedWriteThatMeetsAResetIsSeenOrFails` |
| K153 | A coflow fails although both programs have read everything, because a pooled client's close passed for a write. Nothing is lost. | Very low. The connection must not be parked, and the client must close in the microseconds in which the agent resets it, after its pool or its server has closed. | [The agent's looks no longer count a FIN](../bugs/endings/a-close-passed-for-a-last-write.md). But the kernel counts one that meets the reset together with late writes, and a guess could hide such a write. | `tunnel: TestACloseAtTheMomentOfAResetIsNoWrite` |
| T210 | A server takes half of a Python job's upload for the whole, when the job's block succeeds. | The job must catch the upload's failure and go on, and must not have closed the socket, its file of `makefile`, its TLS socket or its transport under that exception. | [Those are all watched now](../bugs/clients/a-failed-try-ended-cleanly-when-its-job-went-on.md). A socket that is left behind looks like one that the job has finished with, which the block promises to end. [Resetting all such sockets](../bugs/clients/a-socket-that-was-left-behind-passed-for-whole.md) lost whole uploads. | `tunnel: TestAPythonBlockResetsAFailedTryInAFileOfTheBareDescriptor` |
| S61 | A socket that a Python job has closed ends only with its block. A server that takes one connection at a time then holds the job up, and a long job can run out of files. Nothing is lost. | The job must have a child whose descriptors are hidden, as under `sudo`. That child must be younger than the socket, or the job must have asked for the descriptor, as `select` and TLS do. `shutdown(SHUT_WR)` avoids it. | [An older child is now ruled out](../bugs/clients/a-hidden-child-held-up-a-sound-job.md) where it cannot have been given the socket. Ruling out the rest would be a guess, and a wrong one ends a failed stream cleanly. | `TestAPythonBlockEndsAPolledSocketDespiteAHiddenChild` |
| T137 | All tenants' seals that need one host are late, while a tenant there keeps many pools busy with orders that are refused. | It must be done on purpose. 100 pools with 2 MB of forged tickets each took 29 s on three cores. | [The search of those orders is bounded](../bugs/endings/a-flood-of-orders-held-up-all-seals.md), but refusing them uses up the agent's cores. A fix would have each tenant's pools take turns, without slowing one that seals wait for. | `tunnel: TestManyBusyPoolsHoldUpNoOtherTenantsSeal` |
| T170 | A coflow fails although both programs have read everything, because a connection ended in a cut between its agents, and one of those then died. Nothing is lost. | Low. The exit's agent must be killed within about 0.6 s of the last byte, or with its survivor, or the entrance's must die too. | [The two ends now compare their accounts](../bugs/endings/a-binding-ended-unheard-and-its-exit-died.md), which covers the death of either. | `tunnel: TestAConnectionThatWasParkedInACutFailsNothingWhenBothAgentsDie` |
| T227 | A coflow fails although both programs have read everything, because the entrance's agent was killed just after a pooled client had read the last answer of a server that had closed. Nothing is lost. | Low. The kill must come within about 0.6 s of that read, with the connection not parked. | [A stop in good order now waits](../bugs/endings/a-stop-came-before-a-last-look.md) until the agent has seen whether the client writes again. After a kill, the survivor would have to look. | `tunnel: TestAKillJustAfterAPooledClientsLastReadFailsNoCoflow` |
| A191 | The first tunnel to a host that has just joined is reset, apparently after 10 s without an answer. | Seen once, in CI, and not in about 1,800 further runs of that test. | [Its cause is not known](../bugs/tests/a-first-tunnel-to-a-new-host-was-reset.md), and may lie in the test or the machine. | `hostile: TestAJoinTokenCannotTakeAnotherMachinesDNSName`, which is not marked, and nearly always passes |
| K113 | A connection that waits for a server's full backlog breaks as `target_failed`, where plain TCP would have held its client back. Its coflow fails. | Likely once hundreds of connections wait for a backlog of a few places: 8 of 9 such runs. Certain if one must wait for over two minutes. | [Repeating dials at random moments](../bugs/tunnels/a-repeated-dial-reached-its-server-twice.md) mended most of it, but could lose bytes in silence, and was undone. | `tunnel: TestAPauseOfTheExitBreaksNoUploadThatWaitsForABacklog` |
| K111 | A connection to a `once` port or a pool's starts late on a host with many sockets, of any user: by 60 ms with 384,000, and by a second with 800,000 in their handshakes. Nothing is lost. | Certain if the port is open to any user, has an IPv6 address or has been called by another user, or if the agent lacks `CAP_BPF`, `CAP_NET_ADMIN` or Linux 6.6. | [Other ports count their owner's SYNs](../bugs/tunnels/other-sockets-held-up-a-port-for-one.md). Without that count, only a walk of all sockets shows a second handshake, and the exit must be shown that the port has closed. | `tunnel: TestOtherSocketsHoldUpNoConnectionToAnUnguardedPortForOne` |
| T28 | A reader that polls with an `SO_RCVLOWAT` above its stream's last bytes is not woken, since a tunnel shows it the end only after it has read them. It gets a reset when its coflow is abandoned. | Only with that option. | Only the end can wake it, and an agent cannot tell it from a reader that rests. [An earlier end](../bugs/endings/the-end-of-a-reader-went-unseen.md#what-was-tried-for-t28) would fail the coflows of those. | `tunnel: TestAReaderWithALowWaterMarkGetsItsLastBytes` |
| T190 | A coflow completes without a connection that never finished its handshake with a tunnel's port, although its client had written. | Very low. The agent must lack `CAP_BPF`, `CAP_NET_ADMIN` or Linux 6.6, or be killed before the port closes; or the port must be of IPv6, and this or another connection to it have an extension header. And the port must have answered with a SYN cookie, or the client must set `TCP_QUICKACK=0`, send only one segment, with its FIN, and reset. | [The agent now counts the SYNs that a port has answered](../bugs/tunnels/a-forgotten-handshake-left-no-trace.md). That count needs those capabilities, dies with the agent, and [misses a SYN that has an extension header](../bugs/tests/another-connection-hid-a-handshake.md). The kernel itself keeps nothing. | `tunnel: TestAHandshakeThatItsClientResetsOutlivesItsAgent`, `TestAHandshakeWithAnExtensionHeaderIsNotMissed` |
| K133 | A coflow completes without what a server wrote to a pool's `open` that no client took. The owner is told that the connection is `broken`. | Low. The server must speak first, and the `open` must end before its client connects. The bytes must then be on their way, or the server must reset before they have crossed, or the seal must overtake the exit's report, or an agent must die. | [Both ends now count such bytes](../bugs/tunnels/a-pool-dropped-bytes-that-no-client-took.md) once they know of them. To close the rest, every unused `open` would have to wait for its exit, or fail its coflow. | `tunnel: TestWhatAServerWroteToAnUnusedOpenFailsItsCoflowBeforeItArrives` |
| N62 | A planned reboot fails each active coflow of connections whose strict seal names that host, or names none. So does a planned removal, if the seal names it (D31). Nothing is lost. | Certain. Let such coflows end first, name their hosts, or accept broken connections. | A last word in the log is unsound by itself. [A design](../bugs/endings/a-last-word-before-a-reboot.md) that is sound makes every rebooted host wait for a leader before its first connection, and needs the operator to say that a reboot is coming. It is not built. | `tunnel: TestAPlannedRebootFailsNoCoflow` |
| N103 | A coflow completes without a connection that only its entrance knew of, because that host rebooted and a coordinator's clock stood still. Stopping a process never does that. | Very low. It takes a pause of the virtual machine of a lone member, of a majority, or of a leader that the rebooted host hears before its successor. And that leader must not have heard the host since the registration and before the reboot. | [A leader that has heard it now notices](../bugs/endings/a-paused-leader-took-a-ledger-for-older.md). Otherwise all reports look as if the reboot had come first. A fix would ask other hosts' clocks, or fail every coflow that is registered before a rebooted host is heard. | `plan: TestAPauseOfTheLeadersMachineHidesNoRebootOfAnUnheardHost` |
| N81 | A coflow fails for a host's lost record, although it was registered after that host's reboot. | Very low. Its leader must be replaced before it has heard the new agent, or within moments, or the coflow must have queued through a failover. Unless it has queued since before the reboot, the coflow's provisional ticket must also have been lost from the log, or the next leader's machine, or those of half the members, must have rebooted, been out of reach, or not run Linux, or that leader's wall clock be ahead. | [A registration now bears the members' clocks](../bugs/endings/a-failover-forgot-how-old-a-coflow-was.md). A provisional ticket would have to bear them too, and a leader would have to do without its own clock. [One clock alone proves nothing](../bugs/endings/a-paused-machine-made-a-coflow-younger.md). | `plan: TestAFailoverFailsNoCoflowOfUnknownAgeThatIsYoungerThanAnUnheardRecord` |
| A88 | A good ticket opens no tunnel, pooled connection or claim, and the answer is `no_coordinator`. Streams and standing tickets work. | Certain on a host that is new or has rebooted with an empty disk, until a leader has answered it. | The wait is what lets a leader [tell a new host from one that has lost a connection](../bugs/endings/a-lost-disk-hid-a-lost-connection.md). Without it, each new host would fail the coflows whose seals ask it. | `tunnel: TestATicketOpensATunnelOnAHostThatHasLostEverythingAndHearsNoLeader` |

### The log and the disks

| ID | what a user sees | how likely | what was tried | test |
| --- | --- | --- | --- | --- |
| C10 | With one of three coordinators dead, a crash of another leaves no leader, until the dead one returns or an operator uses `--trust-disk`. Nothing is lost. | Moderate with three members. Five bear it. | [Four ideas, on paper](../bugs/log/one-dead-and-one-crashed.md). After a long downtime no system could go on safely. A quick restart could be mended, but any fix loses entries that the wait keeps if two machines are rewound together with their memory. So the wait stays, by choice. | `TestASealedCoflowEndsOnceAMajorityRuns` |
| T272 | The leader changes while another member fetches a copy of a very large log. Calls wait for a second or two. Nothing is lost. | 3 of 5 such fetches with 400,000 retained coflows, whose snapshot and log took 320 MB. | [The copy now arrives](../bugs/log/a-large-copy-outlasted-its-own-time-out.md), and only one is sent at a time. It is still one message, and why the leader falters meanwhile is not known. | None yet. It takes about 3 GB of memory for each member. |
| S47 | A coflow fails as abandoned although its job tried to seal it in time, because the log took no entries, as when the coordinators' disks are full. No data is lost. | Very low. The log must stop in the last 6 s or so of the coflow's idle time-out. | [Idle time now stands still](../bugs/counts/full-disks-abandoned-a-finished-job.md) once a checkpoint has waited for 4 s, but the time until then counts. An abandonment would have to wait for proof that the log still takes entries. | `plan: TestALogThatStopsJustBeforeTheIdleTimeOutAbandonsNoCoflow` |

### Identity and security

| ID | what a user sees | how likely | what was tried | test |
| --- | --- | --- | --- | --- |
| N82 | A standing ticket that was given out before the leader's wall clock jumped forward by over 14 days is refused as expired, on hosts whose clocks agree with it. So is a coflow's, if the leader's machine has rebooted since the registration. Asking again gives a good one, once a coordinator runs. | Certain at such a jump. | [Unfinished coflows now hold back](../bugs/security/a-jump-of-the-leaders-clock-expired-every-ticket.md) the clock that their tickets go by. Doing so for standing tickets [revived revoked ones](../bugs/security/a-jump-revived-a-revoked-ticket.md): tokens would have to go by that clock too. | `clocks: TestAStandingTicketOutlastsAJumpOfTheLeadersClock` |
| X89 | A stranger can make a coordinator hold about 1 GB, and slow its answers by seconds, for as long as he floods its API. | It takes about a thousand HTTP/2 connections that all send requests at once. 300 reached 560 MB. | Go's server makes a stream of every request before [any bound](../../docs/reference/bounds.md) sees it. Closing such connections at their first refusal took no less memory. Reading them in turn would keep honest newcomers waiting for half a minute. | `hostile: TestRequestsOnManyHTTP2ConnectionsAtOnceAreBounded` |
| X92 | New connections wait for seconds while a stranger replays TLS hellos from the same address. So a user of one host can keep its flows to another from starting, for up to 4 s. On port 7402 a stranger at any address can keep agents from dialling in. Open connections go on. | It takes over 1,000 connections at once for each of the node's threads, up to eight, and by calculation over 2,500 on port 7402. A firewall keeps other machines from both ports. | [Addresses now take turns](../bugs/security/a-strangers-hellos-kept-members-apart.md), except on 7402. Within one address, a hello would have to prove its node before the handshake does. | `connlimit: TestAStrangersHellosHoldUpNoNodeOnHisOwnMachine` |
| X100 | A tenant's flood of valid calls over HTTP/2 costs the leader its term, and so delays all tenants' calls. Nothing is lost. | It must be meant. 3,000 calls at a time on 50 connections do it to a leader with one thread. One with two threads withstood that. | Calls in the Go client's framing [now take turns](../bugs/security/a-tenants-calls-deposed-a-leader.md). Turns for HTTP/2's handlers [withstood 50 connections, but not 500](../bugs/security/calls-over-http2-depose-a-leader.md). A fix needs a layer under Go's server, as X89 does. | `hostile: TestATenantsValidCallsOverHTTP2DeposeNoLeader` |
| C70 | A tenant's wide registrations are refused sooner because another has flooded the cluster with such: at the 813th that names 2,000 hosts, and not the 1,624th. The refusal says when to retry. | Both must have hundreds of unfinished coflows that name thousands of hosts. Each tenant keeps room for 33 of those. | Nothing yet. The lists come from [one pool](../../docs/reference/bounds.md), which bounds the coordinators' memory. Fixed parts would refuse a large tenant sooner in an idle cluster. | `registry: TestAFloodOfWideRegistrationsGetsNoLargeTenantRefused` |

### Scheduling

| ID | what a user sees | how likely | what was tried | test |
| --- | --- | --- | --- | --- |
| T91 | A crowd's coflows in place all move less than once a second. Other tenants move, and keep their shares but for T155. | Only with over about 35 starved coflows in place for each Mbps of a port, as measured at 4 Mbps. With jumbo frames or a wide slice, 25 for each Mbps are too many, and 6 are not. On a busy machine, 2,000 at 80 Mbps and 2,800 at 200 Mbps stood still for up to 3 s. | TCP cannot use a probe of a few bytes, so these are 2 KB, and fill the port. Granting each whole, and no more than TCP lacks, has tripled the number. Half the size would wait for TCP's timer, and cost more in kept room than it saves. | `TestEachCoflowOfACrowdMovesEachSecond` |
| T155 | A tenant gets only half to three quarters of its share, beside a crowd of starved coflows in place. | Seen only with a slice of 40%, nearly all of it due to one tenant, jumbo frames, and about 25 such coflows for each Mbps of a port. | The port keeps room for the crowd's grants, which wait for TCP's timer, and the sender returns and asks again for probes that it has no room for. Keeping less room [overfilled the port](../bugs/in-place/a-wide-slice-took-the-room-of-a-burst.md), and still paid too little. | `TestAWideShareIsPaidBesideACrowdWithJumboFrames` |
| T152 | A tenant gets less than its share through one connection in place, which stays at about 2 Gbps. | Only if one connection is due more than that, and has no [head start](../../docs/in-place.md#port-capacity): with a wide slice or at 25 Gbps, and in a cluster of thousands. A larger default in `tcp_wmem` avoids it. | Each time the send buffer runs empty, the kernel holds back a segment, so TCP never enlarges that buffer. A fix needs a head start outside the quota for fast connections, and room for it on both ports. | `TestAConnectionWithNoHeadStartGetsAWideShareOfAFastPort` |
| G63 | A tenant gets up to 8 s less than its share in a minute, while a faulty host keeps freezing for under 100 ms. | Only if the tenant's own hosts also stop for 10 ms or more in most seconds, as on overloaded cores. | No agent can tell which stops are the fault. Serving every reading [takes a slice for each noisy peer](../bugs/scheduling/brief-stops-among-noisy-hosts.md), which cannot fit for many, and is not built for few. | `sim: TestBriefStopsThatAreAFaultAmongNoisyHosts` |
| G65 | A tenant gets up to 3.4 s less than its share in a minute, beside a tenant whose readers nap for most of the time. | Seen beside a tenant of 200 times its weight, or at the floor with a slice of over 25%. | The gates know [how long each reader napped, and not when](../bugs/scheduling/naps-diluted-a-wide-slice-at-the-floor.md). Doubting nappers for longer costs a reader that hardly naps far more. | `sim: TestTheShareBesideReadersThatNapTogether` |
| A89 | Coflows stand still for seconds after all links between agents were reset, and on a very crowded machine flows fail after a minute. | Only where many agents share a few cores. On three cores, 100 agents with 6,000 links recover in about 20 s, and 130 with 7,800 do not. | [Slow handshakes no longer multiply](../bugs/scheduling/slow-handshakes-multiplied.md). But each agent still begins them as if it had a core to itself, since it cannot tell a crowded peer from a paused one. | `agent: TestCoflowsMoveWhileCrowdedAgentsOpenAllTheirLinks` |
| C90 | A running flow stands still for 4 s after its agent's restart, or for 7.5 s at the limit. | Its host must have received about a million flows of coflows that are still active, or two million. | [The flow now resumes first](../bugs/streams/a-running-flow-resumed-behind-old-confirmations.md), so its reader no longer seems gone. But the agent reads its whole file before it serves, and the flow's later messages wait behind its client's repeated confirmations. | `stream: TestARunningFlowMovesWhileOldConfirmationsAreRepeated` |
| T220 | A Go task reads a flow to `io.EOF`, but its writer fails, and the coflow stays active until the flow is sent again. No data is lost. | Low. During the last read the flow must fail, the agent must stay away for a minute, or the task must end its context or client while the agent stops. `Confirm` reports each of these. | [`io.EOF` now waits](../bugs/streams/a-reader-saw-the-end-before-its-agent-had-saved-it.md) for the agent's answer. Failing the read without a good one [failed flows that were acknowledged](../bugs/streams/a-reader-failed-a-flow-that-was-acknowledged.md), which is worse. Even a new agent's refusal does not show what the last one did. | `stream: TestAReaderSeesNoEndOfAFlowThatHasFailedAtTheNextAgent` |
| S63 | A retry of a complete coflow fails at both ends, because "the coflow has ended: it is forgotten". The job can send it again under a new coflow. No data is lost. | Very low. An agent must die before it has heard of the completion, which takes until its next lease, and stay away for `retain-for`, which is 5 minutes. | [An agent that has heard now saves that at once](../bugs/streams/a-late-retry-was-noted-too-late.md). Otherwise nobody can tell a forgotten coflow that was complete from one that was cancelled, whose ticket must give no access. | `host: TestARetryOutlivesACompletionThatItsAgentNeverHeardOf` |

### Counts

| ID | what a user sees | how likely | what was tried | test |
| --- | --- | --- | --- | --- |
| A73 | A sealed coflow whose flows have all arrived stays active, and fails as abandoned after its idle time-out. Both hosts of a flow rebooted and lost their disks before a leader had saved its end, and its reader has exited. No data is lost. | It takes both faults on both hosts, or on the one of a flow within a host, within about half a second or while no leader hears them. | [A copy in memory](../bugs/counts/a-lost-disk-took-what-memory-could-keep.md) covers a lost disk without a reboot. [A sender tells with its next report](../bugs/counts/a-sender-kept-a-delivery-to-itself.md), and a reader that lives confirms again. A writer that lives could vouch too, with a new message. Once both have exited nothing is left that knows, as in N30. | `TestASuccessSurvivesTwoLostDisks` |
| C116 | A coflow fails as having too many flows, although they are numbered densely. No data is lost. | Certain once about a million of its flows have an attempt above 0. Number attempts from 0, and repeat a whole stage in a new coflow. | [The reason now says so](../bugs/counts/a-million-retries-failed-a-coflow.md). Each checkpoint merges a coflow's whole list of retries while the log waits, so a higher bound would let one tenant slow all others. Finished retries would have to be folded into ranges, in a new format. | `plan: TestACoflowMayRetryAllOfItsFlows` |

### Limits

No system could lift these under the same conditions. Their tests stay, and are expected to fail.

| ID | what a user sees | how likely | why it cannot be mended | test |
| --- | --- | --- | --- | --- |
| C21 | A member that once ran alone comes back with its data, `roster.json` and configuration all as they were then. It answers by itself, and what it acknowledges is lost, until any member, agent or Go client that has seen the grown cluster reaches it. It then stops for good. | Very low: none of those may reach it in its first 250 ms. | Until then, [its files and all that it hears](../decisions/why-recovery-is-safe.md#when-the-cluster-has-grown) are those of a cluster of one, which must start. | `TestAFounderThatNobodyTellsOfTheOthersMakesNoSecondCluster` |
| A112 | A coflow fails although it never touched a host, because an agent there was killed together with its survivor, as when its container ends. | Its tenant must have had a pool on that host, and its strict seal must name that host, or none. | The pool may have had an unread order that moved it to this coflow, and [nothing is left](../../docs/tunnels.md#how-a-coflow-ends) that could say, as in A18. | `tunnel: TestAnIdlePoolThatDiesWithAgentAndSurvivorFailsNoOtherCoflow` |
| D70 | A coflow completes without a connection on a machine that has been removed, replaced or undone by a restore. | That machine must still run jobs and get their tickets, and have heard no coordinator since. Stop it before you replace it. | [It stops once it is told](../bugs/endings/a-host-that-had-left-took-uploads.md). Until then it sees just what it would in an outage of the coordinators, in which tunnels must open. | `members: TestAReplacedHostThatHearsNoCoordinatorTakesNoConnection` |
| A18 | A coflow fails although nothing was lost, because a host has rebooted. Either its seal names that host or names none, or a server there had read its last bytes in place, and its client's agent had yet to see the connection end. | At each reboot of such a host that has not answered the seal, also for a coflow that is [a few milliseconds younger](../bugs/tests/a-coflow-within-the-drift-of-a-reboot.md) than its next agent. Planned ones could be spared, which is N62. For a server, until its client has also closed or released the connection, and for some milliseconds more while both agents run. | All that survives is the same whether the server had read or not, and [whether a program had just written to a port or not](../bugs/endings/a-lost-disk-hid-a-lost-connection.md), since a disk cannot prove that it is current, and [tunnels must open without a leader](../bugs/endings/why-a-reboot-still-fails-coflows.md). Only failure is safe. | `inplace: TestARebootJustAfterTheLastReadFailsNothing` |
| T105 | A coflow completes without a connection that only its entrance knew of, because that host came back with an old record and nothing to show it. | Very low. The machine must be rewound with its memory, programs included. Or an agent returns with an old disk, after one that ran as another user or shared no writable directory in memory with it. Or it is rebooted with an empty disk before a cluster that was formed anew has heard it, whose members have lost their `formed` notes too. | Every file and every message is then the same as if that connection had never been, or as at a cluster's very first start. | `tunnel: TestAnOldDiskHidesNoUploadOfAnAgentWithAnotherMemory` |
| T45 | A coflow fails as `unconfirmed` although all was read, because the kernel forgot a program's closed socket before the agent came to its end. | The agent must be late: by a minute, or by `tcp_fin_timeout`, or by a moment on a host that has reached `tcp_max_tw_buckets`. | What is left looks the same as a program that half-closed, dropped its unread bytes, and whose reset a firewall or a full queue has lost. | `tunnel: TestAServerThatIsForgottenWhileItsAgentStandsStillFailsNoCoflow` |
| T47 | An agent that runs without the capabilities that `deploy/` grants, or before Linux 6.6, refuses a connection that has brought bytes and ended before its user was checked, and the coflow fails. Another user of the host can do that on purpose. | Low by accident: the program must reset, or close while the agent is 40 ms late. Not with `any_user`, nor with [two capabilities](../../docs/tunnels.md#for-the-operator). | The kernel has then [forgotten the user](../bugs/endings/a-reset-writer-was-taken-for-a-stranger.md). Carrying the connection would let strangers in, and ignoring it would lose the owner's bytes. | `tunnel: TestAnAgentWithNoCapabilityCarriesAProgramThatClosesAtOnce` |
| G34 | A tenant gets less than its share while a faulty host keeps freezing for under 100 ms. | Only without a lease, and with a slice of over 25%. | The same stops may be no fault, and serving both cases [takes more than the floor allows](../decisions/limits-of-the-promises.md#hosts-that-freeze-briefly). | `TestBriefStopsThatAreAFaultAtTheFloorWithTheWidestSlice` |
| G35 | An agent that is back with an empty or old disk exceeds the floor of a capacity that the operator had lowered, and the capacity itself if that was lowered by over half. | Only while it reaches nobody who has heard of the change. | It [sees just what it would](../decisions/limits-of-the-promises.md#capacity-on-the-wire) if nothing had changed, and then it must serve. | `TestAnEmptyDiskWithNobodyToTellOfALoweredCapacity` |

## 0.2.0 (2027-01-05)

This release has a new scheduler core, schedules programs' own connections in place, and can be rolled out, switched off and upgraded step by step.

### Upgrading from 0.1.0

- **The protocols and the data directories have changed.** Stop the jobs, back up with 0.1.0 and restore with 0.2.0 ([runbook](../../CHANGELOG.md)).
  Replace all agents, clients and the Spark plugin together. An old data directory is refused, and left as it is.
  The same holds for the builds before this release that speak protocol 8, 9 or 10. The release speaks protocol 11.
- From now on, each release [works with the one before](../../docs/operations.md#upgrading): upgrade and roll back with jobs running, and end with `shufflefair upgrade finish`.
  `status` shows mixed versions. Nodes that cannot talk say so at once, and `doctor` fails.
- The variants of the policy, and `sim --variant`, are gone.

### Scheduling

- A new [scheduler core](../../docs/scheduling.md) keeps busy ports and long paths full, and no longer slows honest tenants that are merely busy. Beside traffic that no agent schedules it competes as TCP would, and `explain` names that traffic.
- A tenant that floods a port yields to others sooner, and is allowed only its share. Four rare cases that broke or nearly broke `progress` or `tenant_share` are [mended](the-tail-of-the-torture.md).
- Agents can schedule a program's own TCP connections [in place](../../docs/in-place.md), with no byte copied and no reset when an agent restarts. This is off until `[in_place]` lists interfaces, which may also be tun devices.
- On the ports in `in_place.unclaimed_ports`, connections that nobody claims are scheduled too, under the tenant of their Unix user.
- A tunnel no longer adds 8 bytes to its coflow's count, and a server gets no extra connection when its agent restarts.
- The leader takes far fewer reports and sends far fewer leases in large clusters ([performance](../../docs/performance.md)). It batches its commits under load.
  From 834 hosts on, a coflow that is older than 200 ms may complete up to a sixteenth of its age later, and at most 0.4 s.
- `bench control prepare`, `play` and `merge` spread the synthetic agents over several machines.

### Running a cluster

- `settings --mode observe` holds nothing back, and is the off switch. `host set --mode` picks hosts that differ. `shufflefair report` says what enforcing would gain or cost each tenant, and exports the observed traffic as a workload.
- Hosts come and go by themselves: `join` moves a host, finds its link's capacity and rejoins after a removal, and dead hosts expire. The `host` commands take many names and patterns.
- Tokens can expire. Tenants and administrators can come with a JWT from OpenID Connect or a Kubernetes service account.
- The dashboard lists and searches all coflows, has a page for each host and an hour of history, and fits a phone.
- The coordinators run etcd's Raft. One that is stopped gracefully while only a bare majority runs rejoins by itself, and a leader hands over to a member that hears clearly more agents.
- Memory and connections are bounded for each caller, at agents and coordinators, so a flood keeps nobody else out. An agent's `/readyz`, and `doctor`, check that it answers a new client.
- `make release` also builds the Spark plugin, the Python package and binaries for macOS.

### Writing jobs

- A Python package, and `Client.Coflow` in Go, give scheduled sockets, and seal and wait at the end.
- A flow can be retried on any host, also after its reader has acknowledged it. The coflow waits for the retry.
- `Registration.Provisional` lets flows start while their registration commits, which saves a small shuffle one of its two commits.
- Tunnels on several hosts can share a coflow by its name, and can be kept in pools and moved from coflow to coflow. `max_tunnels` sets a tenant's limit on a host.
- A coflow with tunnels never completes on silence. Its seal should name the hosts that opened them (`Seal.Hosts`, `seal --hosts`); one that names none waits for every host.
- Only `abandon_after` fails a coflow whose hosts are silent or dead. The reason says what it was waiting for.
- A task that only streams needs nothing but its agent's socket and a ticket. `send`, `recv` and `doctor --wait` say what they are waiting for.

### Spark

- The plugin has its connections scheduled in place where both hosts can do that, and otherwise keeps its tunnels open between stages.
- With no coordinator, new stages go on at the floor. `whenUnavailable=direct` passes a dead agent at once.
- Coflows are named after the user and the query, and a SQL session can name its tenant (`spark.shufflefair.tenant`, `tokenDir`). The plugin counts the bytes that bypass it.
- Spark no longer deadlocks at the limit of tunnels or of active coflows. It recovers at once from a host that is lost with its shuffle service, and runs on through a drain.

### Fixes

- On ports under 240 Mbps, a job whose thousands of flows take turns buffers about 75 KB for each, and no longer 135 KB.
- After a long outage of the coordinators, the Go client releases its waiting registrations over a few seconds, so that hosts are not swamped by minutes of flows at once.
- Acknowledgements and counts that no leader has heard survive a restart of their agent.
- A coflow's count no longer stays short after kills of its agents and a reboot of their host. Senders restore it when no reader is left.
- An agent that restarts cannot overrun its ports, also with an old or empty disk.
- `Listener.Accept` no longer returns a reader that fails, when a link breaks or the agent restarts before a flow is accepted.
- Changing the policy of a running cluster to `aalo` or `aalo-strict` can no longer crash its agents.
- A writer or a reader gets its error within seconds of the other host's reboot, and flows go on promptly after a cut has healed.
- A second writer of one attempt is always refused. A writer whose flow arrived is told so, even if its coflow completed first.
- A refused registration stays refused when a copy of the request arrives late.
- In place, a half-closed connection holds its coflow only until its program closes it, and bytes at the floor are not counted twice.
- A coflow with tunnels completes only once its programs have read their last bytes, also if they have half-closed. After an agent's restart, unread bytes end in a reset.
- The final count of a coflow with tunnels or claims includes the far host's bytes, also if the leader has not heard that host.
- A joining host cannot take over tunnels by naming itself after another machine.
- Reasons for a cancel or an abort lose their escape codes, and bad tickets cannot flood an agent's log.
- A `forward --name` that cannot open its port leaves the coflow unsealed. `list` shows a seal of tunnels as such, and `certs issue` prints the certificate that it wrote.

#### Endings of connections

- A connection that had ended, and whose programs had read everything, no longer fails its coflow if its exit's agent is killed in a cut (T133, A87). Tunnels have a new header for that, and an exit may run a survivor.
- The restart of a new or emptied agent that no leader has heard fails no coflow that is younger than the host's reboot (A86).
- **A sealed coflow fails if one of its connections has broken,** or if an agent was killed with a connection open, or waiting in a tunnel's port. It used to complete.
  A job that retries such connections, or has its answers, seals with `accept_broken` (`AcceptBroken`, `--accept-broken`). Spark's plugin does.
- Agents keep the file `connections` in their data directory. A tunnel's port opens only once that is written, and synced too while no leader answers.
- A failed dial no longer resets a pooled connection whose client has bytes left to read, or has parked it with bytes under way. One that has been moved with bytes under way is reset after 5 s, and its earlier coflows sit out the cut.
- An agent keeps its record of connections in the machine's memory, so an old or empty disk [hides no loss](../bugs/endings/a-lost-disk-hid-a-lost-connection.md). A reboot fails the active coflows whose seals name that host or no host, unless they accept broken connections.
- `restore` and `recover` fail the unfinished coflows of connections that have strict seals. Such a coflow [could complete although it had failed](../bugs/endings/a-restore-completed-a-failed-coflow.md).
- A failover no longer fails coflows for a reboot that came before them. For that, registrations bear the times of the members' monotonic clocks, which `GetMember` shows. A majority of those clocks must agree.
- An agent that restarts in another time namespace still knows how old its record of connections is.
- A leader no longer takes a rebooted host's record for older than it is because clocks drift, because it applied a registration late, or because its machine was paused after it had heard that host.
- A new leader that renews a rebooted host's lease before it has read that host's report no longer [hides the reboot](../bugs/endings/a-renewed-lease-hid-a-reboot.md) (A131).
- A host that has answered a seal with nothing open fails that coflow by no reboot, however quick.
- A new host fails no coflow, whichever leader hears it first. Its very first lease waits for a commit.
- A coflow in place waits for the server to close after its client has, unless the seal accepts broken connections. A reboot of the server's host fails nothing once the client's agent has seen the end.
- Where callers share a name, `accept_broken` covers only the hosts that the caller's own seal names. Stored seals have a new field for that.
- A coflow is dated from its provisional ticket, and an agent doubts its record of connections if its socket or credentials have moved. No other user can keep it from having such a record.
- The log keeps how far back each host's record of connections goes, so a new leader knows that even if no lease reached the agent. Reports and snapshots have a new field for that, and the log a new command.
- Slow readers in place and in other namespaces no longer pass for abandoned, and a retry whose reader has gone with its agent's disk no longer fails its coflow.
- An agent with tunnels starts a second process, its survivor, which finds the connections and moves that a killed agent had yet to see. If that dies too while pools are open, their tenants' records of connections count as lost. Reports have a new field for that.
- A move that the agent refuses before the seal counts as a broken connection of the coflow that it names.
- **The agent's systemd unit and DaemonSet grant `CAP_BPF` and `CAP_NET_ADMIN`,** and `doctor` warns if a host with tunnels lacks them. After 16 attempts of other users at a port, the kernel drops their further ones.
- A pooled connection that breaks no longer fails the coflows that it was moved from, if their bytes have been read.
- A seal waits for all of its own tenant's earlier orders, however long they take, and no lease waits for any. Reports have a new field for that. A pool moves connections only among the tenants for which it has opened one.
- At every port, a connection that has brought bytes and whose user cannot be told counts as broken. An agent with `CAP_BPF` and `CAP_NET_ADMIN` has the kernel note who connects, so that no other user can cause that.
- A new leader no longer waits for a host that had already answered a seal of tunnels.
- Reports, leases, checkpoints, seals and the headers of tunnels have new fields for all this.
- A coflow fails if the client of a pooled connection writes under it after the server or the pool has closed (K93, K99, T200 to T202). After its server's close, such a client is reset 200 to 400 ms after its last read (T226).
  A write that meets this reset fails the coflow too, unless it is corked or the agent may not filter its sockets (K100, K152). A client's close at that moment more rarely passes for a write (K153).
  When many of a tenant's pooled connections close at once, those whose clients have read everything get up to 10 s more to finish (K151).
  An agent that is stopped waits up to 2 s for such connections, so that their coflows do not fail (T227).
- A host that takes a removed host's name counts as rebooted for the coflows of that time (D30). A seal may name a removed host, and does not wait for it (D31). An agent whose host has left the cluster is told so, and takes no more connections, also after a restart (D43, D81). It resets its pooled connections (D120).
- A host that takes a removed host's name counts as rebooted for the coflows of that time (D30). A seal may name a removed host, and does not wait for it (D31). An agent whose host has left the cluster is told so, and takes no more connections, also after a restart (D43, D81). It closes its ports and pooled connections (D120).
- The automatic removal of a silent host, or its replacement, fails the older coflows whose strict seals name no hosts (D47, D80).

#### Tunnels and pools

- A tunnel waits for a server whose backlog is full for as long as TCP does, and no longer for 5 s (K98).
- A SYN cookie can no longer swallow a connection's first 1 to 3 bytes (T240). A flooded port refuses a connection to which that may have happened, and so any whose client asks for segments of under 1,460 bytes.
- An agent with `CAP_BPF` and `CAP_NET_ADMIN` counts a connection as broken if a port has answered its SYN and it never arrived (T190). Another user's handshake no longer fails a coflow when the agent is killed (K110).
- A pool's `open` counts as broken if the exit gives up a dial to which the server has written, or if the server resets the dial, even with no byte (T251). Another user's connection to a flooded port no longer hides a lost handshake (T250).
- A second connection to a pool's port counts as broken, and so does an `open` whose server is known to have written and whose client never came (K133). A pool's connection now starts as late as one to a `once` port.
- Bytes that a program has written before it closed are no longer lost when their coflow waits for over six minutes (K96). The agent's socket takes them in, and they then count as the agent's memory. That is bounded at 256 MiB for a tenant's outgoing connections on a host, and as much for its incoming ones (K112). Beyond 32 MiB, a socket's `TCP_USER_TIMEOUT` can still abort it (T252).
- A port that closes waits for connections that are still in their handshakes, so that no coflow completes without them (K95). A connection to a `once` port starts no later for that where the agent guards the port, as it does with the files in `deploy/`.
  At other ports it waits for a walk of the host's sockets, which takes about 3 ms on an idle host, 60 ms with 384,000 sockets, and a second with 800,000 in their handshakes (K111).
- A direction is acknowledged only once its program is seen to have read it. A program that closes with bytes unread breaks its connection.
- **A connection to a program that the agent cannot see** (in another network namespace, a Multipath client, or without Linux) ends with the new code `unconfirmed`, and needs a seal that accepts broken connections.
- `park` and `move` leave no byte behind, and a coflow waits for its bytes also after a move. They take `written`, and `/v1/hello` answers `pool_offsets`. A seal no longer overtakes a move.
- A pooled program that closes has its bytes delivered before the other is reset. `close`, and the closing of a pool, give bytes that are under way 1 s.
- Closing a parked connection resets its server. Agents have a new message for that, `Hangup`.
- `stale` is no longer said of a connection whose server may have had a request.
- A program that writes and closes at once is carried. A close that comes before the agent has checked the user is delayed by about 0.2 s. On the newest kernels that needs `CAP_NET_ADMIN`, and without it the coflow fails.
- A slow tunnel is no longer reset a minute after one of its programs has closed.
- Events that a pool's owner does not read are bounded for each tenant.
- A connection whose user the agent cannot tell, for lack of files or after a long stall, is refused as `client_failed` and counts as broken.
- An agent that stops, or hangs up on a pool, first reads the moves that have arrived.
- The end of a coflow no longer resets a pooled connection that has moved on, if that coflow's bytes are all in the programs' sockets.
- A failed dial resets a pooled connection only after its client has been still for 1 s, so that its owner can park it.
- A pooled connection that was parked during a cut fails no coflow when its entrance's agent is then killed, if both programs had read everything. Tallies in reports and in the ledger have a new field for that.
- Nor does it when that agent is stopped in good order, and neither does a tunnel whose programs had read everything and closed (A90). If such a connection has lost bytes, its coflow now fails only once the host has a new agent.
- An exit keeps accounts of short tunnels too, so its agent's death in a cut does not fail their coflows (A91). Accounts in the ledger have the new field `Brief`.
- An exit also keeps one once its server has closed, so a client's close during a cut fails no coflow when an agent then stops or dies (T205).
- A Python block and Go's `Coflow` also end or reset a socket of which the job has a copy, from `os.dup` or `File`.
  Python looks for copies only if the job itself has asked for the descriptor, and not asyncio.
- A seal also waits for another tenant's pool, if a move with a good ticket of the seal's tenant waits there. A pool with over about 3 MB of orders waiting for 2 s is closed. Reports have a new field for that.
  Such a seal waits for at most 10 MB of one tenant's orders at once.
- A coflow fails if a host was removed while it was opening a pooled connection for it, since the connection may have begun.
- A survivor that replaces another is given the ports that are idle.
- A parked connection that its coflow's end has reset at the exit is `stale` at once, and not only at its next move.
- So is one whose server has closed, within about a second (A150). The server of a parked connection is reset as soon as the agents have a link again after a cut or the entrance's restart, and not after 5 minutes (S45).
- A tunnel or a pooled connection breaks, with a reason, if a program sends urgent data. It used to drop that byte (K90).
- A server no longer gets a connection twice when the exit's agent is killed just after its dial: the connection breaks (K130). An exit tries the addresses of its host's name in turn, and none after a reset (K131, K150).
- A move with the ticket of a retired authority fails its coflow, if that agent has seen the ticket before (D128).

#### Connections in place

- The last bytes of a socket with `TCP_CORK` leave after about 0.2 s, as they do without the agent. They used to wait until it was uncorked or closed (K94).
- A port keeps its capacity however many connections start at once. The kernel holds back what has no grant, and head starts and loans come from a quota that the receiver states in each flow's header.
  A connection without a head start waits for its agents. A waiting connection no longer trickles, and moves by probes of up to 2 KB, which take turns behind the slice.
- One tenant's starved connections cost no other tenant its share or its progress, and the slice does not starve their probes. A probe whose bytes are lost no longer counts as progress.
- A wide slice leaves room for grants that are about to leave with TCP's timer (T154).
- An agent pins its programs too (`program_*`), and a restart of the same build loads none.
- A connection whose program does not read has no share of the slice.
- A claimed connection that ends with bytes unsent or unread, or whose fate a reboot has hidden, fails its coflow. A release no longer excuses unread bytes.
- So does a write to a peer that has gone, until the seal. A connection that ends during a cut fails its coflow within seconds of the repair.
- After an agent's restart, a starved coflow's count no longer waits for its turn.
- A claim waits for the agent's disk as a tunnel does, for at most 250 ms. One that is repeated after its agent's restart waits for both agents.
- A coflow completes when its half-closed reader has read, also if that closes its socket at once, or another connection takes its port. No FIN is delayed any more.
- Counts are of the bytes that TCP has received, and include those that moved at the floor.
- Resting programs behind tunnels in another network namespace no longer stall their coflow's other readers. The local protocol has a new answer for that.
- An ACK that was damaged on its way can no longer make TCP discard bytes.
- A connection on a full port gets its tenant's whole share of the slice. A claim holds from the moment that it returns.
- A socket that is bound to its interface is scheduled, and one that ignores resets is destroyed.
- Connections to agents' and coordinators' ports, and to addresses outside the cluster, are never intercepted.
- The agent follows an interface that changes its MAC address or is made again. A connection towards a paused agent gets the floor after 2.5 s.
- The kernel needs `CONFIG_BPF_EVENTS`. The pinned maps, their notes and the header of a claim's flows have changed: run `shufflefair in-place remove` once, with the old agent stopped.

- An agent touches the kernel's programs only after it has found no other agent running for its host (A110).
- Revoking a token, removing a tenant or undoing a coflow resets the connections that they claimed (D126).

#### Clients and commands

- A Python or Go block that fails or is killed resets its connections, also those that it has closed on its way out. **In Go, `Close` no longer shows the server the end before the job returns: call `CloseWrite` for that.**
  `Scope.Connect` returns a `*client.Conn`, which has the methods of a `*net.TCPConn`. In both languages, a connection whose last write has failed is reset.
- A block can say that it has its answers or has retried, with `Scope.AcceptBroken` or `accept_broken()`. One that speaks TLS must.
- A Python block flushes its sockets' files, ends sockets that TLS has taken over or a forked process holds, and is not ended by a forked process.
- A block that gives up in the queue cancels its coflow. `/v1/cancel` also takes a `name`.
- Spark: a task may read its input on any thread. A lost host or a frozen server costs Spark's own time-outs, and not `maxWait`, which now counts only outages. A token in `tokenDir` may be replaced at any time.
- `host drain --wait` waits until the host's own agent confirms that it has no flow, also on a standing ticket. It does not take a silent host for idle. The API's `Host` has `drained`.
- Commands, `forward`, the Spark plugin and both blocks refuse coordinators and agents from before 0.2.0, and say so.
- A command exits 1 if its output cannot be written, and so does `forward` if its coflow is cancelled or fails.
- A Python block flushes every text file that writes to its sockets. A failing job sends no closing message of TLS, also through asyncio.
- A Python block also flushes the files that `open` has made of its sockets' descriptors (K30), and resets a TLS socket whose `sendall` has failed (K31). It also resets a socket after a `sendfile` or a write to its file has timed out (R31).
- A block also resets a connection whose write is still under way a second after the job has returned (K43), and a Go block one to which a copy from a file or from `net.Buffers` has failed (K42).
  A Python block does so after a write that a signal or asyncio has cut short, also through a duplicate, and for a `write_eof()` during an exception (K44 to K47). A reset wakes the threads that wait in the socket (K48).
- `backup` follows a link, and refuses a pipe or a device, which it used to replace (K40). A `send` that is interrupted together with its pipeline aborts its flow (K41).
- An agent keeps no ledger in a read-only tmpfs, and doubts its ledger if the last agent had another tmpfs at that path (K49, K50). `agent.json` has the new field `LedgerDevice`.
- A socket that is bound to its interface can be claimed (K52).
- A seal without `tunnels` waits for the connections of which the leader has heard, and a broken one fails its coflow, also in place (K60, K80). `forward` prints which coflow it has sealed (K66), and `backup` refuses `-` (K67).
- **If a coflow's registrations name entrances, a seal without `tunnels` takes in those hosts' tunnels,** and waits for them instead of resetting them (part of K61).
- A Python block resets an asyncio writer that holds many small writes, on Python 3.12 and later (K62), and a failing job sends no closing message of TLS through a duplicate (K63).
  A `sendall` that refuses its buffer resets nothing (K65). A Go block sees a copy from any source outlast its job, even if that has closed the connection (K64, K81).
- So it does if the server has ended its answer early (R40). A connection that is closed while its copy rests then ends with the job, which a copy that still rests delays by 1 s.
  A proxy may stop its copy by closing the source, once the server has answered the last write and hung up. Its connection then ends cleanly if the job succeeds (T180).
- Spark: cancelling a coflow also stops a stage that fetches no more. Each tenant in `tokenDir` has its standing ticket before its first stage.
- Python resets a connection whose TLS socket, asyncio writer or writing file is closed under an exception, or whose transport is aborted (K91). A file that is dropped ends no stream before its block does (K92).
- Python leaves a socket's end to the block while a child's descriptors are hidden from it, and sees an exception that an `ExitStack` is holding (K132).
- Python's `connect` no longer ends an earlier socket that a duplicate or a child may still write to (K135).
- Python does not wait for a hidden child that cannot have been given the socket (S61). Aborting an asyncio transport resets it even after the server has answered and hung up (S62).
- `recv` writes to a pipe or a socket in pages, so that a slow program keeps its coflow alive (C64). A seal refuses the flow 2^64-1, and an empty `--ids` (C65). `host drain --wait` also waits for late retries and resumed flows, and until an agent is 7 s old (D32).
- Another user's connection to a block's port no longer fails the block, in Python or in Go (K97).
- A deadline that a Go job has left on a connection no longer fails its coflow (K98).
- `doctor` skips its test transfer on a draining host (D45).
- `doctor` fails while the configuration lists a coordinator that is not a member (D122).
- Python's `connect` raises `ConnectionResetError` for a connection that broke as it was made, and does not repeat it (T255).

#### Streams and files

- One attempt goes to one reader, whichever agents restart, and a listener hands it out once (S2, S6). `Open` and `Resume` name the reader and the tenant, and clients have three new messages. An empty flow takes one more round trip.
- An end that has aborted or died is noticed also before the first byte and across restarts, and a restart no longer prolongs the minute's wait for a missing host (S3, S9).
- `Accept` fails once its coflow is cancelled, also on a host that has had no flow of it (S10). **After a completion it waits 5 s for retries before it fails** (A15).
- `Reader.WriteTo` keeps the bytes that a failed write has not taken (S8).
- `recv` follows symbolic links, writes `/dev/stdout` in place, syncs block devices, keeps to the umask, and leaves no file if it is killed (S7, S11).
- No number from a client can break a link (S1). Opens, aborts and tiny frames get at most a quarter of a port (S4, S13). Flows that wait for a reader count by tenant (S5).
- A delivered attempt is refused also after its agent was killed (S12). `AbortSend` names its tenant (S21), and up to 50,000 of a tenant's aborts are repeated after a lost link (S22).
- An agent saves that a reader gave up before its first byte, so a writer that comes after a restart is told (S24).
- An abort's reason is cut to 500 bytes, not 500 characters (S4).
- No flow times out while others of its coflow are still coming back from the same host, which takes long on a slow port (S20).
- A reader hears of a writer that died before they met, also if the writer's agent restarts first.
- A retry of a complete coflow waits for its sender for a minute after its agent's restart (C61).
- A reader returns `io.EOF` only once its confirmation has left the process (C66). A confirmation that is repeated to a new agent is saved before it is answered (C68), and is not counted twice (C69).
- A drained host itself refuses new streams and tunnels, whatever their sender has heard (D42).
- `io.EOF` waits for an agent that is restarting (N122), and `Confirm` fails if its flow has failed meanwhile (N121). `WriteTo` gives a slow writer small pieces (N123).
- A coflow whose flow was delivered by a retry waits up to 0.5 s for the counts of the earlier attempts (S42).
- A retry of a complete coflow outlives a restart of its agents, also once the leader has forgotten the coflow (N120, S63). The agent's file `acks` has a new field for that, which earlier builds skip.
- A client introduces its running flows to a new agent before it repeats its confirmations (C90).
- **`io.EOF` waits until the agent has saved the flow's acknowledgement** (T220). It also comes if that wait ends in another way, since the flow may count as delivered (S60). A context that is cancelled with the cause `io.EOF` no longer passes for a flow's end (S50).
- `WriteTo` gives every writer 4 KB at a time, so a slow pipe keeps its coflow alive. A copy into a file or a socket reaches about 1 GB/s, a third of what it did (T224).

#### The log and the disks

- A member whose disk names fewer voters than its configuration waits for the others, unless it saw them removed, which it notes in `roster.json` beside its credentials. After `recover` or `restore` that holds from the second start on. A lone member takes 250 ms longer to start, and adds only a member that its own file lists (C1).
- A member that has wrongly started alone, on an old or empty disk, stops when the real leader reaches it. It used to follow with a log of its own (C20).
- Revoking a token that was lately revoked succeeds, so a change of leader no longer makes `token revoke` say that there is no such token (C22).
- Damage to the log is no longer taken for a torn write, also at its end. New segments have a salt in their names and checksums, and `log/synced` is new. Older segments are read as they are (C3).
- A coordinator that restarts after a failed sync reads its log from the disk and not from the cache, and writes its last frame again (D1).
- A data directory from before rolling upgrades is refused with the advice to back up and restore (R1).
- `backup` works at any size: it fetches the registry in pieces (`in_pieces` in the API). A request for the whole at once is refused above 16 MiB (C4).
- A leader whose entries reach no majority for 3 s, although the followers answer and their disks are idle, says so and gives way (C6). Look-ups go on when the last follower is removed (C5). Five members elect a leader on disks that take up to 2 s for a write (D7).
- `abandon_after` and `keep_ended` outside 1 s to 24 h are refused with the file, as is any other file from which no cluster could form (C11).
- Neither a log that nobody reads nor a hung disk under the credentials stops a daemon (D4, D3). An agent restarts on a full disk (D8).
- After a jump of the clock, or a start, `queue-for` and `retain-for` each wait their own length before anything expires (C12). `init`, `certs issue`, `certs new-authority` and `certs admin-token` sync what they write (D11).
- Coflow IDs have 15 digits: each leader counts them on from its clock, so that no loss of disks repeats one (X22, C30). A ticket of another life no longer moves an agent that has a leader, or that has restarted (X30).
- An administrator's call that is repeated after a lost answer takes effect once, and no longer says "not found" or leaves a second token. Its copies share the header `Shufflefair-Call` (C31). `member add` ends if the newcomer is removed meanwhile (C32).
- An agent restarts on a disk that has turned read-only. It then listens at an abstract address, which clients in its network namespace find by themselves (D8).
- Members that have no leader also stop a founder that has wrongly started alone, and no number of its own changes saves it (C40, C41). A change of members raises the setup's revision by 2^20. Agents obey a lone member whose data directory was put back from a copy (C42).
- Agents and Go clients keep a signed proof that the cluster has several members, and a founder that has wrongly started alone stops when it is shown one (C21). It leaves a file `disowned`, and does not start again on that data directory. To form a cluster of one where a larger one was, start it once with `--trust-disk`. No member copies such a founder's log (C33), and a leader that is wiped after a graceful stop no longer waits for entries that it never committed (C34).
- A daemon outlives the reader of its log (D20). A new authority signs the agents' directory again (D21). An agent says so when it ignores a leader that was put back from a copy (C50).
- Agents renew their standing tickets when the authority is replaced, and **keep those tickets' tokens in memory** for that (S44).
- Running agents, and hosts that join, take up a changed list of coordinators with no restart (D33, D34). `restore` and `recover` forget the coflows that ended over `retain-for` ago (D36), and no longer double the counts in a backup of protocol 3 (D38).
- A leader that cannot write its log gives no provisional ticket (C71).
- A member catches up with a registry of hundreds of thousands of coflows (C115).

#### Identity and security

- A second restore repeats no number of a host or tenant: members note those in the file `numbers` beside their credentials (D37).
- Nor does one on a new machine (D60). For that, a cluster that has been restored, recovered or formed anew makes at most one host and one tenant for each second since.
- The members' logs, messages and backups name the cluster's life. A member with a disk of another life [takes no part and says so](../../docs/runbook.md#members-hold-different-lives), and `member add` refuses it (D40).
- `member add` moves a member by removing it and adding it again, which needs a healthy majority of the others. The process at the old address can no longer vote or answer for it (S40, C100).
- A copy of a member's disk that runs at another address is not asked in that member's place, even if it is configured (D95, D102). So members that restart between a move and its `member add` may wait until the moved one is started with `--trust-disk`.
- A member that has missed another's move can follow it, and vote for it (S46, D100).
- A member whose log holds nothing, after a kill while the cluster first formed, joins the others by itself (D92). `member add` also works if the recovered member has restarted since `recover` (D110).
- Tickets, the directory and greetings name the cluster's life. If the coordinators form a cluster anew, agents forget the old coflows and refuse their tickets. Tickets of earlier releases are refused. A coordinator leaves a file `formed` beside its credentials.
- A cluster that gets its data directories back, after it has formed anew without them, raises its epoch so that the agents follow it again.
- After `restore` or `recover`, new hosts and tenants are numbered from the clock. The epoch counts milliseconds, and is no longer 0 in a new cluster.
- A join token can no longer take a host's name, address or tunnels. A host whose address another reports keeps its name and tunnels until `expire-hosts` has passed.
- A coordinator draws a new key for tickets when its wall clock jumps by an hour, so tickets are good as soon as a wrong clock is put right.
- The coordinators' API refuses compressed requests, and charges a request at its decoded size until its answer has left. Each join token has bounds of its own.
- Revoking a token voids the standing tickets that it got, and ends their tunnels. Removing a tenant ends its open flows. Agents remember cancelled coflows.
- Administrators' calls carry the header `Shufflefair-Generation`, so a late copy of one undoes nothing.
- A provisional ticket needs a recent sign that the leader still leads, and is not given to a tenant that holds one which the log has turned down.
- A seal of more than 16 ranges is refused, with a time to retry, while its tenant's unfinished coflows hold too many.
- Calls for the status and lists take turns, and so delay neither leases nor the log.
- `join` joins anew if the host's credentials are damaged, have expired or have missed a new authority. A coordinator renews its own expired certificate. Commands follow `ca.pem`.
- A cancelled or failed coflow's ticket also stops working on hosts that never had the coflow. Its tenant's older coflows wait one round trip to the leader on each new host.
- Queued coflows' seals never take the room that an active coflow's needs. A registration or seal of over 64 hosts is refused, with a time to retry, while its tenant's unfinished coflows name too many.
- The leader keeps its heap to a budget that grows with the cluster. A tenant's active coflows may take 512 MiB of it, and all tenants' 1 GiB; beyond that the greediest tenant's largest coflows fail.
- An agent takes at most 50,000 coflows of one tenant, and a join token for any host admits none beyond 16,384 hosts. A flood of anonymous connections or renewals no longer crowds out other addresses and users.
- A ticket expires only once the leader's clock says so too.
- Leases pace each tenant's acknowledgements, so that a flood of them cannot swamp the leader, nor lower another tenant's rate.
- The agent's systemd unit makes `/run/shufflefair`, and the ledger goes there rather than into `/dev/shm`, which tenants can fill.
- A jump of the leader's clock no longer expires the tickets of unfinished coflows, unless its machine has rebooted too. Leases have a field for the jump.
- Tenants take turns at dialling new links. A ticket that seems expired to an agent that has just started holds up only its own flows.
- Agents show a pass to the coordinators' API, so no stranger and no other user holds up the calls that they relay (X80, X81).
- A call that is under way when its token is revoked is refused, a standing ticket expires with its token, and joins do not hold up administrators (X83 to X85).
- Every port paces the handshakes that it answers. A stranger's calls in the Go client's framing are paced too, and forwarded answers count against their caller (X82, X86, X87).
- Addresses take turns at a port's handshakes, and a stranger's closed connections hold up no later call (X90, X91).
- One caller's connections in the Go client's framing take turns, so a flood of valid calls on them deposes no leader (X93).
- Removed hosts no longer stay in the setup and in every agent's directory (X94). The directory states the next numbers of hosts and tenants instead, which builds before this one do not heed.
- Hosts and tenants that a restore has undone are refused, and for 14 days `token revoke` takes the id of an undone token (X95).
- The last administrator's token that works cannot be revoked, even beside expired ones (D39). `join` enrols no host anew while its agent runs (D41).
- A host that is replaced with `token invite --host` gets a new number, which revokes the former machine (D35).

#### Scheduling

- A tenant keeps its share beside a reader that naps, even if its own does too, and when its own flows are given up within a few reviews. Peers' messages have a new flag for such a reader.
- At the floor with a slice of over 25%, a reader's naps no longer dilute other tenants' shares.
- Agents ping a silent peer, so a frozen one no longer dilutes the shares of healthy hosts. A share that comes and goes between reviews is paid.
- A changed weight reaches standing coflows, and flows that open with no leader. A host with many flows probes as early as any other.
- An agent runs a bounded number of dials and handshakes at once, and coflows take turns at them. A host that dials a thousand others no longer stalls for seconds.
- A host that is much slower than its ports keeps its own queue short, and receivers keep room for the credit that it uses late. Brief stops of one host cost no share at the floor, up to a slice of 25%. Probes shrink to fit a slow port.
- A flow no longer waits for seconds for the news that its receiver has reserved its share, and a share that has just shrunk is paid on time, also to a tenant with hundreds of flows. A coflow that has stalled behind a crowd of opens passes them with the flow that is likeliest to move. A reservation that came before its flow's reader is told again.
- A retry that outlives its coflow fails once the agent at its other end has been frozen for a minute.
- Agents on crowded cores no longer multiply their slow handshakes (A89, in part). A handshake that a cut has ended may now be noticed only after 1 s, and not 0.4 s.
- An observing host's senders share a window of 32 MB (C67).

#### Counts and endings of coflows

- A coflow's count is now a sum of marks that both ends of each flow keep. It survives the death of the reader and both agents, an attempt that starts again counts once, and a complete coflow shows its flows' sizes (N2, N5, A10, A14, T55).
  It may include bytes that were sent and never read. Reports, checkpoints, receipts, `Open`, `Resume` and the file `acks` have changed. A count that an earlier release has saved stays as a floor.
- A host with many flows reports a sum for each coflow in place of their marks, so that a wide shuffle does not overload the leader (N31). Reports, leases, checkpoints and the file `acks` have more fields.
- A tally of tunnels also has their bytes, so a complete coflow counts them even if their exits are unheard, and their entrances are crowded or have lost their disks (N34, N70). Reports, checkpoints and the ledger have one more field.
- An agent syncs its marks and acknowledgements in the background, up to 20 times a second, so a loss of power takes only the last moments (N32).
- An agent keeps a copy of its marks and acknowledgements in memory, beside its ledger, so a disk that comes back empty or old without a reboot costs no count and no coflow (A73, N30).
- A tenant's rows, sums and tallies keep to a rate, so its many wide coflows no longer make other tenants' counts late (N73). Beyond 200 moving coflows on each of over 1,000 hosts, its own counts and endings are late instead (N111).
- A flow whose size its receiver cannot prove counts by its marks, however late they come (N95). Acknowledgements have a new flag for that, in reports and on disk.
- A coflow waits up to 10 s for all hosts before it completes, if a size is unproved or if its seal forgives a host the loss of its ledger. Its count then has what only the other end knew (N74).
- A coflow's completion also waits for marks that did not fit a report, and goes on as soon as the last has come (N96).
- A sender reports a delivery with its next report, where it had waited for half a second (A73).
- A tenant's marks keep to the same rate as its acknowledgements, so neither a flood nor restarted agents overload the leader (N71, N33). A receiver reports its sum meanwhile, and a coflow's completion waits up to 10 s for its marks (N72).
- A reader gets bytes only once their mark is in the file `acks`, or the disk is 50 ms late. A tenant's marks are [bounded](../../docs/api.md#service-counts).
- Only a coflow's own movement defers its idle time-out. A backlog towards a frozen agent no longer does.
- Attempts that differ by a multiple of 256 no longer fail their coflow.
- A sender's acknowledgements reach the leader even if lost messages keep calling for full reports.
- An agent writes each acknowledgement to its file before it tells the task, so a kill loses none. The file has a new format, and outlives `certs renew`. A retry whose reader leaves during an agent's restart no longer fails its coflow.
- The idle time-out stands still while the log takes no entries, as when the coordinators' disks are full (S43).
- The idle time-out runs on across failovers. Checkpoints and full reports have new fields for that.
- A slow reader of a stream or a tunnel keeps its coflow from being abandoned, and so does a connection in place that runs at the floor. Reports have a new field for that.
- If a tunnel's entrance loses its disk while no leader hears it, its coflow waits for a report from every host.
- A lease tells agents to keep their marks while its leader cannot save them (C60). A change of `idle-for` reaches running coflows (C62). Any attempt that is delivered to two hosts fails its coflow (C63).
- A new leader answers about the active coflows of earlier terms only once it has saved their hosts' reports, which takes up to a second (C111, C112). A completion that the log has refused waits for a retry (C113).
- The flows of a void provisional ticket fail, and its ID shows as a cancelled coflow (C110). Restarts of coordinators no longer suspend `queue-for` (C114).
- A rotation of the authority no longer voids what agents keep in memory (D123), nor a renewal the readers' receipts (D124). A new authority names the cluster's first, and a host's `node.pem` has a further block after a renewal.
- A member that has moved adds its new address to its certificate (D125). A retry is no longer refused 5 minutes after the completion while its coflow is kept (C117a).
- A refused claim closes the connection's earlier one, as documented, and a claim may be repeated after its seal (K134). Unclaimed connections stay scheduled while their default tenant is missing (D127).

### Measuring

- `--policy aalo-strict` serves Aalo's queues in strict priority, as its released code does. `shufflefair workload` has three kinds for busy ports: `alltoall`, `crowded` and `habits`.
- `sim`, `bench` and `audit` exit 3 when nothing broke but some promise could not be decided. A violation stands even in such a run.
- `torture` and `--faults random` add long faults, hosts that die or reboot, lost disks, retries and late requests. The earlier mix is `torture --brief` and `--faults brief`.
- From seed 800000 on, `torture` adds unequal ports, bursts, live changes of the policy, the weights and the slice, frozen agents and old disks. The audit checks shares under changed settings, excuses no slow host, and reports `flows_slow_path_ms`.
- `sim --outside` and `bench run --outside` add TCP streams that no agent schedules. `bench link` reports `in_place` and `tunnel`, `bench control` reports `messages_out_per_s` and `coordinator_cores`, and `bench spark` has `--in-place`, `--idle`, `--only` and `--secured`.
- `make test` is the quick suite. `make test-all` adds the race detector, the long tests and Spark, and `make test-stress` the long audits on real processes.

## 0.1.0

The first release.

- A replicated coordinator, an agent for each host, a Go client, and an API for gRPC and `curl`.
- Scheduling that is blind to size, with a guaranteed share for each tenant. `fair`, `aalo` and `ncdrf` run on the same cluster, for comparison.
- Hosts that are slower than their ports hold coflows back by themselves. The promises cost them messages for each tenant and coflow, and not for each flow, and those leave together.
- A slow sender cannot pile up credit.
- Tenants keep their share beside agents that are stopped briefly and paths just over 10 ms, and on hosts that are merely noisy. An agent recognises a pause by signal; a brief stop by other means [passes for noise](../../docs/guarantees.md#known-limits).
- Readers that rest, and flows that are given up, do not cost their tenant its share.
- Streams that resume at the exact byte and fill a port of 25 Gbps, `send` and `recv` for files and pipes, TCP tunnels, and a plugin for Spark 3.5 and 4.
- A coflow's count has each byte once, even if its agents are killed while their clients are not reading.
- Seals of scattered flows: `client.Flows` takes millions of IDs in any order, and hundreds of long seals reach an agent in seconds.
- Mutual TLS, tokens and tickets, with joining and rotation. Live steering, draining, backup, restore and changes of membership.
- `explain`, a dashboard, Prometheus metrics and alerts, and `doctor`.
- `sim`, `torture`, `bench`, `compare` and `audit`, with which every figure and promise can be checked.

The README lists [what is not done](../../README.md#main-limits).
