# The journal

Each entry records one key decision: the problem, the options that were tried with their numbers, and the guesses that were wrong. An entry describes the code as it was on its date,
and uses the names of that time. [The documents](../README.md#documentation) say what is true now.

"Earlier experiments" were made before this code existed, with an ideal fluid model and small prototypes.

A new entry starts with a title and a date, and gets a line here.

## The scheduler

- 2027-01-04 [How senders and receivers agree without a central matcher](decisions/credit.md)
- 2027-01-04 [The first design of the reserved slice (since replaced)](decisions/the-slice-as-a-debt.md)
- 2027-01-04 [The second design, which kept the slice's accounts by tenant (since replaced)](decisions/paying-by-tenant.md)
- 2027-01-04 [What the leader decides, and what it leaves to hosts](decisions/what-the-coordinator-decides.md)
- 2027-01-04 [Workloads that try to cheat the policy, and the allowance](decisions/attacking-the-policy.md)
- 2027-01-04 [What admission control should count](decisions/admission.md)
- 2027-01-05 [Keeping busy ports full by asking only for credit that will be used](decisions/committing-the-port.md)
- 2027-01-05 [The slice by deficit round robin, and one failure detector](decisions/the-slice-by-round-robin.md)
- 2027-01-05 [Making the scheduler and the agent readable, and the bugs that the reading found](decisions/reading-the-data-path.md)

## The coordinators

- 2027-01-04 [A commit in one fsync](decisions/commit-latency.md)
- 2027-01-04 [Where a client's call spends its time](decisions/the-path-of-a-call.md)
- 2027-01-04 [Registrations in a burst, at 10,000 hosts](decisions/a-crowd-of-calls.md)
- 2027-01-04 [Failover in 0.3 s](decisions/failover.md)
- 2027-01-04 [How clients find the leader, and never get a stale answer](decisions/finding-the-leader.md)
- 2027-01-04 [Coordinators that return with an empty or old disk](decisions/forgetful-members.md)
- 2027-01-08 [A cluster of one grows only on new ports](decisions/growing-from-one.md)
- 2027-01-04 [The connection between agents and coordinators](decisions/agents-link.md)
- 2027-01-04 [Profiling the leader](measurements/the-leaders-bottleneck.md)
- 2027-01-04 [Sharding the planner by coflow and by host](decisions/books-and-desks.md)
- 2027-01-04 [Counting a coflow's last bytes through crashes](decisions/the-final-count.md)
- 2027-01-05 [Provisional tickets, which let flows start before the commit](decisions/starting-before-the-commit.md)
- 2027-01-05 [Sending the leader fewer messages](decisions/sending-less.md)
- 2027-01-05 [Counting the leader's packets](measurements/counting-packets.md)
- 2027-01-05 [Requests that arrive after their retry](decisions/late-requests.md)
- 2027-01-05 [Recovering from restarts without an operator](decisions/coming-back.md)
- 2027-01-05 [Moving to etcd's Raft library](decisions/the-raft-library.md)
- 2027-01-05 [What a restarted agent learns before it serves](decisions/catching-up.md)
- 2027-01-05 [Partitions and reboots that stopped everything in silence](decisions/cuts-and-reboots.md)
- 2027-01-05 [What may complete or fail a coflow](decisions/evidence.md)
- 2027-01-05 [Rebuilding the count of a dead agent](decisions/bases-and-tails.md)
- 2027-01-05 [When a tunnel is over, and what it has carried](decisions/the-end-of-a-tunnel.md)

## The data path

- 2027-01-04 [Why clients, and not agents, keep unacknowledged bytes](decisions/who-holds-the-bytes.md)
- 2027-01-04 [An agent's cost is in wake-ups, not in bytes](decisions/wake-ups.md)
- 2027-01-04 [The latency tail on small, shared machines](decisions/slow-hosts.md)
- 2027-01-04 [Congestion control for a host that is slower than its ports](decisions/the-brake.md)
- 2027-01-04 [Coalescing small messages on a slow host](decisions/gathering-messages.md)
- 2027-01-04 [Telling a faulty peer from a noisy one](decisions/who-is-at-fault.md)
- 2027-01-04 [From 14 to 19 Gbps through a pair of agents](decisions/filling-a-fast-port.md)
- 2027-01-04 [Shared memory between a client and its agent](decisions/lending-memory.md)
- 2027-01-04 [A thousand streams from one process](decisions/a-thousand-streams.md)
- 2027-01-04 [Carrying a TCP connection over flows](decisions/tunnels.md)
- 2027-01-04 [How the plugin gets between Spark and the network](decisions/spark-plugin.md)
- 2027-01-05 [Keeping Spark's connections open from stage to stage](decisions/warm-connections.md)
- 2027-01-05 [Scheduling a program's own connection with BPF](decisions/in-place.md)
- 2027-01-05 [Scheduling connections that no program claims](decisions/no-way-around.md)
- 2027-01-05 [Keeping the same promises in place as for streams](decisions/promises-in-place.md)
- 2027-01-08 [Connections that cannot be held, and traffic that misses the programs](decisions/what-cannot-be-held.md)

## Operations and security

- 2027-01-04 [Tickets that an agent can check alone](decisions/trust.md)
- 2027-01-04 [A dashboard that does not slow the leader](decisions/seeing-it.md)
- 2027-01-04 [Testing what operators and attackers do](decisions/operating-it.md)
- 2027-01-05 [Bounding what one caller can make a node hold](decisions/floods.md)
- 2027-01-05 [Hosts that an autoscaler adds and removes](decisions/hosts-that-come-and-go.md)
- 2027-01-05 [Accepting tokens from other issuers](decisions/jwts.md)
- 2027-01-05 [Observe mode, for a gradual rollout](decisions/observing.md)
- 2027-01-05 [One protocol number, and an upgrade that the operator finishes](decisions/upgrades.md)
- 2027-01-08 [Release 0.3.0 talks only to itself, and opens what earlier ones stored](decisions/one-protocol-a-release.md)
- 2027-01-08 [Addresses, numbers and files as people write them](decisions/reading-what-people-write.md)

## Testing and measuring

- 2027-01-04 [The first working build, as a baseline](measurements/baseline.md)
- 2027-01-04 [Simulating every frame of 2,000 hosts](decisions/the-simulator.md)
- 2027-01-04 [Auditing half a billion frames](decisions/auditing-at-scale.md)
- 2027-01-04 [Showing that the audit can fail](decisions/can-the-audit-fail.md)
- 2027-01-04 [Injecting faults without root](decisions/the-test-bed.md)
- 2027-01-04 [Why the kernel counted more bytes than the gates](measurements/the-kernels-count.md)
- 2027-01-04 [Probes that tell a stalled machine from a stalled scheduler](decisions/whose-stall-was-it.md)
- 2027-01-04 [What runs on separate machines showed](measurements/real-machines.md)
- 2027-01-05 [The figures of release 0.2.0](measurements/release-0.2.0.md)
- 2027-01-05 [A thousand real hosts](measurements/a-thousand-real-hosts.md)
- 2027-01-04 [Bugs that tests found only under load](measurements/tests-on-a-crowded-machine.md)
- 2027-01-05 [A quick test suite, and the long audits on the new core](decisions/quick-tests.md)
- 2027-01-04 [A review by someone new to the code](measurements/reading-it-fresh.md)
- 2027-01-05 [Comparing with the strongest form of each baseline](decisions/honest-baselines.md)
- 2027-01-05 [Adversarial workloads in the simulator](measurements/sieges-in-virtual-time.md)
- 2027-01-05 [When a run is broken, void or good](decisions/what-a-verdict-may-say.md)
- 2027-01-05 [Faults that outlast every time-out](measurements/longer-than-every-time-out.md)
- 2027-01-05 [The last failing seeds, floods, and slow hosts](measurements/the-tail-of-the-torture.md)
- 2027-01-05 [An independent check of the tests that were changed](measurements/changed-tests.md)
- 2027-01-05 [An independent audit of streams, tunnels and connections in place](measurements/an-audit-of-all-three-transports.md)
- 2027-01-05 [Generating the documents' figures and reference](decisions/generated-documents.md)
- 2027-01-08 [Measuring the path that programs use](decisions/measuring-in-place.md)

## Bugs

Each entry says who found one bug, how it showed, what caused it, how it was fixed and which test shows it. The IDs are those of the review that found the bug.

### Endings of connections

- [A lost upload made a complete coflow (T2, A1, T20)](bugs/endings/a-lost-upload-made-a-complete-coflow.md)
- 2027-01-05 [T22: A lost or old disk hid a lost connection](bugs/endings/a-lost-disk-hid-a-lost-connection.md)
- 2027-01-05 [A43: A wrong clock hid a lost upload](bugs/endings/a-wrong-clock-hid-a-lost-upload.md)
- 2027-01-05 [A44: A wrong clock failed a sound coflow](bugs/endings/a-wrong-clock-failed-a-sound-coflow.md)
- 2027-01-05 [T70: A coflow was dated from its admission, though its ticket was older](bugs/endings/a-coflow-was-dated-from-its-admission.md)
- [A server answered after its client's close and the seal (T71)](bugs/endings/a-server-answered-after-the-seal.md)
- [One caller's word excused another's loss (T72)](bugs/endings/one-callers-word-excused-anothers-loss.md)
- [A ledger was trusted without its findings (T100)](bugs/endings/a-ledger-was-trusted-without-its-findings.md)
- [A slow commit hid a reboot (T101)](bugs/endings/a-slow-commit-hid-a-reboot.md)
- [An agent trusted the ledger at its old place (T102)](bugs/endings/an-agent-trusted-the-ledger-at-its-old-place.md)
- [A ledger beside another socket went unseen (R32)](bugs/endings/a-ledger-beside-another-socket-went-unseen.md)
- 2027-01-05 [K49: A ledger on another tmpfs passed for the same](bugs/endings/a-ledger-on-another-tmpfs-passed-for-the-same.md)
- 2027-01-05 [K50: A read-only ledger passed for current](bugs/endings/a-read-only-ledger-passed-for-current.md)
- [A new life's first leader vouched for hosts of the last (T103)](bugs/endings/a-new-lifes-leader-vouched-for-old-hosts.md)
- [One caller's word ended another's wait (T104)](bugs/endings/one-callers-word-ended-anothers-wait.md)
- [Any user could take the ledger's directory (N50)](bugs/endings/any-user-could-take-the-ledgers-directory.md)
- [A setgid directory lost the ledger (N51)](bugs/endings/a-setgid-directory-lost-the-ledger.md)
- [Why a reboot still fails coflows (A18)](bugs/endings/why-a-reboot-still-fails-coflows.md)
- [A failover forgot how old a ledger was (N52)](bugs/endings/a-failover-forgot-how-old-a-ledger-was.md)
- [A failover forgot how old a coflow was (N60)](bugs/endings/a-failover-forgot-how-old-a-coflow-was.md)
- [A failover forgot that a host was new (N61)](bugs/endings/a-failover-forgot-that-a-host-was-new.md)
- [A restore completed a coflow that had failed (N80)](bugs/endings/a-restore-completed-a-failed-coflow.md)
- [A quick reboot undid its host's answer to a seal (N83)](bugs/endings/a-quick-reboot-undid-an-answer.md)
- [A paused machine made a coflow seem younger (N84)](bugs/endings/a-paused-machine-made-a-coflow-younger.md)
- [A time namespace made a ledger seem older (N85)](bugs/endings/a-time-namespace-made-a-ledger-older.md)
- [A paused leader could date a ledger by its own start (N88)](bugs/endings/a-paused-leader-dated-a-ledger-by-its-start.md)
- [A deposed leader could date a ledger by its successor's coflow (N89)](bugs/endings/a-deposed-leader-dated-its-successors-coflow.md)
- [A leader vouched for a new host that had a past (N90)](bugs/endings/a-leader-vouched-for-a-host-with-a-past.md)
- [A leader whose machine was paused took a ledger for older (N100)](bugs/endings/a-paused-leader-took-a-ledger-for-older.md)
- [A registration that was applied late dated a ledger (N101)](bugs/endings/a-late-registration-dated-a-ledger.md)
- [Drift made a ledger seem older (N102)](bugs/endings/drift-made-a-ledger-older.md)
- [Terms piled up for a new host (N104)](bugs/endings/terms-piled-up-for-a-new-host.md)
- [A renewed lease hid a reboot (A131)](bugs/endings/a-renewed-lease-hid-a-reboot.md)
- [A last word before a planned reboot (N62, open)](bugs/endings/a-last-word-before-a-reboot.md)
- 2027-01-05 [most of T45, part of A18: What a reader did went unseen](bugs/endings/the-end-of-a-reader-went-unseen.md)
- 2027-01-05 [N40: Nobody could say that a retry was over](bugs/endings/nobody-could-say-that-a-retry-was-over.md)
- 2027-01-05 [N41: A slow reader out of sight was abandoned](bugs/endings/a-slow-reader-out-of-sight-was-abandoned.md)
- [A failed dial reset a pooled connection that had all its bytes (T23, A17)](bugs/endings/a-failed-dial-reset-a-finished-connection.md)
- [One coflow's failure failed the next (T24)](bugs/endings/one-coflows-failure-failed-the-next.md)
- [Another user could fail a coflow (T40)](bugs/endings/another-user-could-fail-a-coflow.md)
- [A writer of unknown owner was taken for a stranger (T41)](bugs/endings/an-unknown-writer-was-taken-for-a-stranger.md)
- [An agent with no capability opened no tunnel (T46)](bugs/endings/an-unprivileged-agent-opened-no-tunnel.md)
- [A stopping agent dropped its pools' moves (T42)](bugs/endings/a-stopping-agent-dropped-moves.md)
- 2027-01-05 [T21: A move died with its agent](bugs/endings/a-move-died-with-its-agent.md)
- 2027-01-05 [A20: An idle port failed its coflow](bugs/endings/an-idle-port-failed-its-coflow.md)
- [A cancelled coflow failed the one before it (A40)](bugs/endings/a-cancelled-coflow-failed-the-one-before.md)
- [A seal overtook a move that had waited for long (T43)](bugs/endings/a-seal-overtook-a-move-that-waited.md)
- [A seal overtook a move to a tenant that was new to the pool (T118)](bugs/endings/a-seal-overtook-a-move-to-a-new-tenant.md)
- 2027-01-05 [R33: A copy of a descriptor outlived its socket](bugs/endings/a-copy-of-a-descriptor-outlived-its-socket.md)
- 2027-01-05 [T132: A copy from File outlived its connection](bugs/endings/a-copy-from-file-outlived-its-connection.md)
- 2027-01-05 [A71: A failed dial came before the park](bugs/endings/a-failed-dial-came-before-the-park.md)
- 2027-01-05 [A70: A park died with its agent](bugs/endings/a-park-died-with-its-agent.md)
- 2027-01-05 [T133: A binding ended unheard, and its exit died](bugs/endings/a-binding-ended-unheard-and-its-exit-died.md)
- 2027-01-05 [A87: A tunnel ended unheard, and its exit died](bugs/endings/a-tunnel-ended-unheard-and-its-exit-died.md)
- 2027-01-05 [A86: A blank agent's restart made its records younger](bugs/endings/a-blank-agents-restart-made-its-records-younger.md)
- 2027-01-05 [A85: An ended coflow reset a connection that had moved on](bugs/endings/an-ended-coflow-reset-a-connection-that-had-moved-on.md)
- 2027-01-05 [T134: An exit's word did not show that a pooled connection had begun](bugs/endings/an-exit-did-not-show-that-a-connection-had-begun.md)
- 2027-01-05 [T135: A removed host's connection passed for one that never began](bugs/endings/a-removed-hosts-connection-passed-for-unused.md)
- 2027-01-05 [T136: A flood of orders held up all seals](bugs/endings/a-flood-of-orders-held-up-all-seals.md)
- 2027-01-05 [T140: A removal passed for an answer to a seal](bugs/endings/a-removal-passed-for-an-answer.md)
- 2027-01-05 [T141: A refused connection failed a sound coflow when its host was removed](bugs/endings/a-refused-connection-failed-a-coflow-at-a-removal.md)
- 2027-01-05 [T142: Closing thousands of asyncio's sockets took minutes](bugs/endings/closing-many-sockets-of-asyncio-took-minutes.md)
- [A new survivor was not given the idle ports (T120)](bugs/endings/a-new-survivor-lacked-the-idle-ports.md)
- 2027-01-05 [K51: A new survivor got only some of the idle ports](bugs/endings/a-new-survivor-got-only-some-idle-ports.md)
- [A writer that reset its connection was taken for a stranger (T44, T47)](bugs/endings/a-reset-writer-was-taken-for-a-stranger.md)
- [One tenant's pool failed every tenant's coflows (T110)](bugs/endings/one-tenants-pool-failed-all-coflows.md)
- [A killed survivor was not replaced (T111)](bugs/endings/a-killed-survivor-was-not-replaced.md)
- [A stopped survivor hid its agent's death (T112)](bugs/endings/a-stopped-survivor-hid-a-death.md)
- [A long line hid the moves behind it (T113)](bugs/endings/a-long-line-hid-the-moves-behind-it.md)
- [A move that was refused made a complete coflow (T116)](bugs/endings/a-refused-move-made-a-complete-coflow.md)
- [Orders passed a host's bound on coflows (T117)](bugs/endings/orders-passed-the-bound-on-coflows.md)
- [One tenant's refused moves hid another's (R30)](bugs/endings/one-tenants-refused-moves-hid-anothers.md)
- [The guard of a port never ran as deployed (T114)](bugs/endings/a-ports-guard-never-ran-as-deployed.md)
- [A flood defeated the guard of a port (T115)](bugs/endings/a-flood-defeated-a-ports-guard.md)
- [A failover forgot that a host had answered a seal (N10)](bugs/endings/a-failover-forgot-a-hosts-last-word.md)
- 2027-01-06 [K93: A client wrote on after its server had closed](bugs/endings/a-client-wrote-on-after-its-server-had-closed.md)
- 2027-01-06 [D30: A namesake answered a seal for a dead host](bugs/endings/a-namesake-answered-for-a-dead-host.md)
- 2027-01-06 [D31: A removal left seals refused or waiting](bugs/endings/a-removal-left-seals-refused-or-waiting.md)
- 2027-01-06 [D43: A host that had left the cluster took uploads](bugs/endings/a-host-that-had-left-took-uploads.md)
- 2027-01-06 [K99: A client wrote on after its pool had closed](bugs/endings/a-client-wrote-on-after-its-pool-had-closed.md)
- 2027-01-06 [D47: An automatic removal passed for an answer](bugs/endings/an-automatic-removal-passed-for-an-answer.md)
- 2027-01-06 [T200: An exit vouched for a client that wrote on](bugs/endings/an-exit-vouched-for-a-client-that-wrote-on.md)
- 2027-01-06 [T201: A closed socket passed for one with no more bytes](bugs/endings/a-closed-socket-passed-for-one-with-no-more-bytes.md)
- 2027-01-06 [T202: A reset met the next request](bugs/endings/a-reset-met-the-next-request.md)
- 2027-01-06 [D80: A replacement passed for an answer](bugs/endings/a-replacement-passed-for-an-answer.md)
- 2027-01-06 [D81: A restart forgot that a host had left](bugs/endings/a-restart-forgot-that-a-host-had-left.md)
- 2027-01-06 [D82: A host that had answered failed a seal](bugs/endings/a-host-that-had-answered-failed-a-seal.md)
- 2027-01-06 [D83: A repeated seal conflicted after a replacement](bugs/endings/a-repeated-seal-conflicted-after-a-replacement.md)
- 2027-01-06 [D84: A seal waited for the caller on a removed host](bugs/endings/a-seal-waited-for-the-caller-on-a-removed-host.md)
- 2027-01-06 [T221: A second caller's word was dropped after a replacement](bugs/endings/a-second-callers-word-was-dropped-after-a-replacement.md)
- 2027-01-06 [T222: A failover forgot that a replaced host had answered](bugs/endings/a-failover-forgot-that-a-replaced-host-had-answered.md)
- 2027-01-06 [T223: A FIN before a reset passed for a byte](bugs/endings/a-fin-before-a-reset-passed-for-a-byte.md)
- 2027-01-06 [T226: A reset met a client's own timer](bugs/endings/a-reset-met-a-clients-own-timer.md)
- 2027-01-06 [K100, in part: A write fell between a look and a reset](bugs/endings/a-write-fell-between-a-look-and-a-reset.md)
- 2027-01-06 [K151: Closing a large pool outlasted its grace](bugs/endings/closing-a-large-pool-outlasted-its-grace.md)
- 2027-01-06 [K152: A last write waited for an ACK](bugs/endings/a-last-write-waited-for-an-ack.md)
- 2027-01-06 [K153, in part: A close passed for a last write](bugs/endings/a-close-passed-for-a-last-write.md)
- 2027-01-06 [T227, in part: A stop came before a last look](bugs/endings/a-stop-came-before-a-last-look.md)
- 2027-01-06 [T205: A closed server left no account](bugs/endings/a-closed-server-left-no-account.md)

### Tunnels and pools

- [A tunnel acknowledged bytes that nobody had read (T1, A5, T27)](bugs/tunnels/a-tunnel-acknowledged-unread-bytes.md)
- [A park left bytes behind, and a move gave them to the wrong coflow (T7, A2, A13)](bugs/tunnels/a-park-left-bytes-behind.md)
- [A seal overtook a move (T26)](bugs/tunnels/a-seal-overtook-a-move.md)
- [A program that wrote and closed at once was refused (T6)](bugs/tunnels/a-quick-writer-was-refused.md)
- [A pool said `stale` after the server had had the request (T15)](bugs/tunnels/stale-was-said-after-a-request.md)
- [Closing a parked connection did not reset its server (T19)](bugs/tunnels/a-parked-server-was-never-reset.md)
- [A keep-alive reset a slow tunnel (T25)](bugs/tunnels/a-keep-alive-reset-a-slow-tunnel.md)
- [A pool's unread events filled its agent's memory (X4)](bugs/tunnels/unread-events-filled-an-agent.md)
- 2027-01-06 [K90: A tunnel dropped an urgent byte](bugs/tunnels/a-tunnel-dropped-an-urgent-byte.md)
- 2027-01-06 [K95: A port closed on a handshake](bugs/tunnels/a-port-closed-on-a-handshake.md)
- 2027-01-06 [K96: A closed socket did not outlast its wait](bugs/tunnels/a-closed-socket-did-not-outlast-its-wait.md)
- 2027-01-06 [K98: An exit gave up on a busy server](bugs/tunnels/an-exit-gave-up-on-a-busy-server.md)
- 2027-01-06 [S45, A150: A parked connection outlived its other end](bugs/tunnels/a-parked-connection-outlived-its-other-end.md)
- 2027-01-06 [K113, K120: A repeated dial reached its server twice](bugs/tunnels/a-repeated-dial-reached-its-server-twice.md)
- 2027-01-06 [K111: Other sockets held up a port for one connection](bugs/tunnels/other-sockets-held-up-a-port-for-one.md)
- 2027-01-06 [T240: A SYN cookie could swallow a stream's first bytes](bugs/tunnels/a-syn-cookie-could-swallow-first-bytes.md)
- 2027-01-06 [T190: A forgotten handshake left no trace](bugs/tunnels/a-forgotten-handshake-left-no-trace.md)
- 2027-01-06 [K110: A survivor counted a stranger's handshake](bugs/tunnels/a-survivor-counted-a-strangers-handshake.md)
- 2027-01-06 [K133: A pool dropped bytes that no client took](bugs/tunnels/a-pool-dropped-bytes-that-no-client-took.md)
- 2027-01-06 [K112: Closed sockets filled the agent's](bugs/tunnels/closed-sockets-filled-the-agent.md)
- 2027-01-06 [K121: A port missed a handshake whose socket had changed hands](bugs/tunnels/a-port-missed-a-socket-that-changed-hands.md)
- 2027-01-06 [K130: The next agent of an exit dialled a connection again](bugs/tunnels/a-restarted-exit-dialled-again.md)
- 2027-01-06 [K131, K150: An exit dialled two addresses of its name at once](bugs/tunnels/an-exit-dialled-both-families-at-once.md)
- 2027-01-06 [D128, D160: A retired ticket hid a refused move](bugs/tunnels/a-retired-ticket-hid-a-refused-move.md)

### Connections in place

- 2027-01-05 [T2: A coflow in place was complete, and its bytes were lost](bugs/in-place/a-coflow-in-place-completed-without-its-bytes.md)
- 2027-01-05 [T5, T8, A7, A11, T30: The end of a socket went unseen](bugs/in-place/the-end-of-a-socket-went-unseen.md)
- 2027-01-05 [T3, A4: Connections in place stood still for seconds](bugs/in-place/probes-stopped-the-trickle.md)
- 2027-01-05 [T9, A12: A connection in place slept on after a cut](bugs/in-place/a-connection-in-place-slept-after-a-cut.md)
- 2027-01-05 [A3: A connection in place got a third of its share](bugs/in-place/a-connection-got-a-third-of-its-share.md)
- 2027-01-05 [T11: Counts in place were too high and too low](bugs/in-place/counts-in-place-were-of-grants.md)
- 2027-01-05 [T4: A socket that was bound to its interface escaped](bugs/in-place/a-bound-socket-escaped.md)
- 2027-01-05 [T12: A socket that ignored resets kept its slot](bugs/in-place/a-deaf-socket-kept-its-slot.md)
- 2027-01-05 [T13: The kernel intercepted connections by their port alone](bugs/in-place/the-kernel-intercepted-by-port-alone.md)
- 2027-01-05 [T14: An interface changed, and the agent did not notice](bugs/in-place/an-interface-changed-unnoticed.md)
- 2027-01-05 [T17: Connections towards a paused agent only trickled](bugs/in-place/a-paused-agent-got-no-floor.md)
- 2027-01-05 [Part of T10: A claim returned before it held](bugs/in-place/a-claim-returned-before-it-held.md)
- 2027-01-05 [T10: Connections in place overfilled their ports](bugs/in-place/connections-in-place-overfilled-their-ports.md)
- 2027-01-05 [T80: A program that rested counted as reading](bugs/in-place/a-resting-program-counted-as-reading.md)
- 2027-01-05 [T90: Large probes starved other tenants](bugs/in-place/large-probes-starved-other-tenants.md)
- 2027-01-05 [T93: A probe counted as read before it had arrived](bugs/in-place/a-probe-counted-as-read-before-it-came.md)
- 2027-01-05 [T16: Resting programs in a container hid a stall](bugs/in-place/unseen-programs-hid-a-stall.md)
- 2027-01-05 [T33: A test raced with the dial that warms a link](bugs/in-place/a-test-raced-with-a-warming-dial.md)
- 2027-01-05 [T34: Three tests starved one another's servers](bugs/in-place/three-tests-starved-their-servers.md)
- 2027-01-05 [T32: A damaged ACK was repeated with a good checksum](bugs/in-place/a-damaged-ack-was-repeated.md)
- 2027-01-05 [A review of the ways for a coflow in place to hide a loss](bugs/in-place/more-losses-in-place.md)
- 2027-01-05 [T50: A repeated claim was granted by one agent alone](bugs/in-place/a-repeated-claim-was-granted-by-one-agent-alone.md)
- 2027-01-05 [T51: A reboot hid a claim that no leader had heard of](bugs/in-place/a-reboot-hid-a-claim-that-no-leader-had-heard-of.md)
- 2027-01-05 [T52: A late write to a peer that had gone was judged by nobody](bugs/in-place/a-late-write-to-a-peer-that-had-gone-was-judged-by-nobody.md)
- 2027-01-05 [T53: A disconnect was taken for a read](bugs/in-place/a-disconnect-was-taken-for-a-read.md)
- 2027-01-05 [T54: An end during a cut left its coflow active](bugs/in-place/an-end-during-a-cut-left-its-coflow-active.md)
- 2027-01-05 [A18, in part: A reboot failed a coflow whose claim was unanswered](bugs/in-place/a-reboot-failed-a-coflow-whose-claim-was-unanswered.md)
- 2027-01-05 [K52: A socket that was bound to its interface could not be claimed](bugs/in-place/a-bound-socket-could-not-be-claimed.md)
- 2027-01-05 [T31: An interface that was made again had no programs](bugs/in-place/a-new-interface-had-no-programs.md)
- 2027-01-05 [T18: Connections that left the cluster were held to the floor](bugs/in-place/connections-that-left-the-cluster-were-held.md)
- 2027-01-05 [T94: A probe that TCP's timer had not sent counted as read](bugs/in-place/a-late-probe-counted-as-read.md)
- 2027-01-05 [T92: The slice starved large probes](bugs/in-place/the-slice-starved-large-probes.md)
- 2027-01-05 [T154: A wide slice took the room of a burst](bugs/in-place/a-wide-slice-took-the-room-of-a-burst.md)
- 2027-01-05 [T150: A probe that was lost counted as read](bugs/in-place/a-lost-probe-counted-as-read.md)
- 2027-01-05 [T151: A slow answer cost a probe its place](bugs/in-place/a-slow-answer-cost-a-probe-its-place.md)
- 2027-01-05 [T153: A recall took back a large probe](bugs/in-place/a-recall-took-back-a-large-probe.md)
- 2027-01-05 [A72: An agent loaded its programs at every start](bugs/in-place/an-agent-loaded-its-programs-at-every-start.md)
- 2027-01-06 [A110: A second agent removed the programs of the first](bugs/in-place/a-second-agent-removed-the-programs-of-the-first.md)
- 2027-01-06 [K94: A corked tail never left](bugs/in-place/a-corked-tail-never-left.md)
- 2027-01-06 [D126, D162: A revoked claim set its connection free](bugs/in-place/a-revoked-claim-ran-free.md)
- 2027-01-06 [K134, D175: A refused claim left the earlier one standing](bugs/in-place/a-refused-claim-left-the-earlier-one.md)
- 2027-01-06 [D127, D163: Removing the default tenant set unclaimed connections free](bugs/in-place/removing-the-default-tenant-set-connections-free.md)

### Clients and commands

- [A failed job ended its streams cleanly (K1)](bugs/clients/a-failed-job-ended-its-streams-cleanly.md)
- [A review of the ways in which a block ended a part cleanly](bugs/clients/more-ways-to-a-short-clean-end.md)
- [A block succeeded with bytes unsent or unread (K2)](bugs/clients/a-block-succeeded-with-bytes-unsent.md)
- [A Spark task that read on another thread hung (K3)](bugs/clients/a-task-on-another-thread-hung.md)
- [A silent server stalled Spark for ten minutes (K4)](bugs/clients/a-silent-server-stalled-spark.md)
- [An agent's restart cancelled a slow fetch's job (K5)](bugs/clients/a-restart-cancelled-a-slow-fetch.md)
- [A block that gave up left its coflow in the queue (K9)](bugs/clients/giving-up-left-a-coflow-in-the-queue.md)
- [A Python block hung at its end (K10)](bugs/clients/a-python-block-hung-at-its-end.md)
- [HTTPS failed after a whole exchange (K11)](bugs/clients/https-failed-after-a-whole-exchange.md)
- [Replacing a session's token cancelled its stage (K12)](bugs/clients/a-replaced-token-cancelled-a-stage.md)
- [Two races for a stage's ticket threw (K13)](bugs/clients/two-races-in-a-stage-threw.md)
- [A client of 0.1.0 could mix two files (K6)](bugs/clients/an-old-client-mixed-two-files.md)
- [A drain ended while bytes still arrived (K7)](bugs/clients/a-drain-ended-while-bytes-arrived.md)
- [Commands exited 0 against an old cluster, and did not do their work (K8)](bugs/clients/commands-did-nothing-to-an-old-cluster.md)
- [Commands lost their output and exited 0 (K14)](bugs/clients/commands-lost-their-output-and-exited-0.md)
- 2027-01-05 [K24: A Python block succeeded with text still in a file](bugs/clients/text-stayed-in-a-python-file.md)
- 2027-01-05 [K25: A failed Python job ended its TLS stream cleanly](bugs/clients/a-failed-python-job-ended-its-tls-stream.md)
- 2027-01-05 [K26: A tenant's first stage had no standing ticket](bugs/clients/a-tenants-first-stage-had-no-standing-ticket.md)
- 2027-01-05 [K27: A stage ran on after its coflow was cancelled](bugs/clients/a-cancelled-stage-ran-on.md)
- 2027-01-05 [K30: Text stayed in a file of a socket's descriptor](bugs/clients/text-stayed-in-a-descriptors-file.md)
- 2027-01-05 [K31: A failed write through TLS ended cleanly](bugs/clients/a-failed-write-through-tls-ended-cleanly.md)
- 2027-01-05 [R31: A file's failed write ended cleanly](bugs/clients/a-files-failed-write-ended-cleanly.md)
- 2027-01-05 [R34: A TLS socket with no name could not send](bugs/clients/a-tls-socket-with-no-name-could-not-send.md)
- 2027-01-05 [K40: A backup replaced a link or a device](bugs/clients/a-backup-replaced-a-link-or-a-device.md)
- 2027-01-05 [K41: An interrupted pipeline ended its flow cleanly](bugs/clients/an-interrupted-pipeline-ended-its-flow-cleanly.md)
- 2027-01-05 [K42: A Go job's failed copy ended cleanly](bugs/clients/a-go-jobs-failed-copy-ended-cleanly.md)
- 2027-01-05 [K43: A write outlasted its block](bugs/clients/a-write-outlasted-its-block.md)
- 2027-01-05 [K44: A write that a signal had interrupted ended cleanly](bugs/clients/an-interrupted-write-ended-cleanly.md)
- 2027-01-05 [K45: A duplicate ended a failed stream cleanly](bugs/clients/a-duplicate-ended-a-failed-stream-cleanly.md)
- 2027-01-05 [K46: A cancelled write of asyncio ended cleanly](bugs/clients/a-cancelled-write-of-asyncio-ended-cleanly.md)
- 2027-01-05 [K47: A failed task ended its stream with `write_eof`](bugs/clients/a-failed-task-ended-its-stream-with-write-eof.md)
- 2027-01-05 [K48: A failed job's shutdown woke no thread](bugs/clients/a-failed-jobs-shutdown-woke-no-thread.md)
- 2027-01-05 [K60: A seal of flows alone hid a lost connection](bugs/clients/a-seal-of-flows-hid-a-lost-connection.md)
- 2027-01-05 [K80: A seal of flows alone hid lost bytes in place](bugs/clients/a-seal-of-flows-hid-lost-bytes-in-place.md)
- 2027-01-05 [K62: Many small writes of asyncio ended cleanly](bugs/clients/many-small-writes-of-asyncio-ended-cleanly.md)
- 2027-01-05 [K63: A duplicate ended a failed job's TLS](bugs/clients/a-duplicate-ended-a-failed-jobs-tls.md)
- 2027-01-05 [K64: A copy outlasted its Go job](bugs/clients/a-copy-outlasted-its-go-job.md)
- 2027-01-05 [K81: A `Close` hid a copy that outlasted its Go job](bugs/clients/a-close-hid-a-copy-that-outlasted-its-job.md)
- 2027-01-05 [K65: A refused buffer reset a socket](bugs/clients/a-refused-buffer-reset-a-socket.md)
- 2027-01-05 [K66: `forward` did not name its coflow](bugs/clients/forward-did-not-name-its-coflow.md)
- 2027-01-05 [K67: A backup took a dash for a file](bugs/clients/a-backup-took-a-dash-for-a-file.md)
- 2027-01-05 [R40: A copy ended cleanly after an early answer](bugs/clients/a-copy-ended-cleanly-after-an-early-answer.md)
- 2027-01-06 [A90: A stop failed what a kill spared](bugs/clients/a-stop-failed-what-a-kill-spared.md)
- 2027-01-06 [A91: A short tunnel left no account](bugs/clients/a-short-tunnel-left-no-account.md)
- 2027-01-06 [T180: A proxy's last copy passed for a failed write](bugs/clients/a-proxys-last-copy-passed-for-a-failed-write.md)
- 2027-01-06 [K61, in part: A seal of flows ignored the registered entrances](bugs/clients/a-seal-of-flows-ignored-the-registered-entrances.md)
- 2027-01-05 [K28: A second tenant's Spark job was cancelled](bugs/clients/a-session-of-another-tenant-was-cancelled.md)
- 2027-01-05 [K20: Any answer was taken for the end of an upload](bugs/clients/any-answer-was-taken-for-the-end-of-an-upload.md)
- 2027-01-05 [K21: A close after a failed write ended a stream cleanly](bugs/clients/a-close-after-a-failed-write-ended-a-stream-cleanly.md)
- 2027-01-05 [K22: Closing one descriptor cut off the others](bugs/clients/closing-one-descriptor-cut-off-the-others.md)
- 2027-01-05 [K15: A failed Go job ended its TLS stream cleanly](bugs/clients/a-failed-go-job-ended-its-tls-stream-cleanly.md)
- 2027-01-05 [K16: A Python block succeeded with bytes in a wrapper](bugs/clients/a-python-block-succeeded-with-bytes-in-a-wrapper.md)
- 2027-01-06 [K91: A failed try ended cleanly when its job went on](bugs/clients/a-failed-try-ended-cleanly-when-its-job-went-on.md)
- 2027-01-06 [K92: A dropped file ended a failed stream](bugs/clients/a-dropped-file-ended-a-failed-stream.md)
- 2027-01-06 [K135: The next connect ended a child's stream](bugs/clients/the-next-connect-ended-a-childs-stream.md)
- 2027-01-06 [T210: A socket that was left behind passed for whole](bugs/clients/a-socket-that-was-left-behind-passed-for-whole.md)
- 2027-01-06 [K132: A hidden child ended a failed stream](bugs/clients/a-hidden-child-ended-a-failed-stream.md)
- 2027-01-06 [S61: A hidden child held up a sound job](bugs/clients/a-hidden-child-held-up-a-sound-job.md)
- 2027-01-06 [S62: A greeting excused an abort](bugs/clients/a-greeting-excused-an-abort.md)
- 2027-01-06 [C64: A slow program behind recv was abandoned](bugs/clients/a-slow-program-behind-recv-was-abandoned.md)
- 2027-01-06 [C65: A seal dropped the largest flow](bugs/clients/a-seal-dropped-the-largest-flow.md)
- 2027-01-06 [D32: A drain missed retries and resumed flows](bugs/clients/a-drain-missed-retries-and-resumed-flows.md)
- 2027-01-06 [K97: A stranger's refusal failed the owner's block](bugs/clients/a-strangers-refusal-failed-the-owners-block.md)
- 2027-01-06 [K98: A deadline that had passed failed a job](bugs/clients/a-passed-deadline-failed-a-job.md)
- 2027-01-06 [D45: The doctor failed on a draining host](bugs/clients/the-doctor-failed-on-a-draining-host.md)
- 2027-01-06 [T203: A dropped wrapper ended a failed stream](bugs/clients/a-dropped-wrapper-ended-a-failed-stream.md)
- 2027-01-06 [T204: A greeting passed for the answer to a later upload](bugs/clients/a-greeting-passed-for-the-answer-to-a-later-upload.md)
- 2027-01-06 [T206: Each close searched a forked child](bugs/clients/each-close-searched-a-forked-child.md)
- 2027-01-06 [D122, C134: The doctor passed a cluster of one that looked like three](bugs/clients/the-doctor-counted-non-members.md)
- 2027-01-06 [T255: Python's connect tried again after a reset](bugs/clients/python-connected-again-after-a-reset.md)

### Streams and files

- [Two messages from one tenant broke a link that all share (S1, X1)](bugs/streams/two-messages-broke-a-shared-link.md)
- [After a restart a flow was delivered twice (S2)](bugs/streams/a-flow-was-delivered-twice.md)
- [An abort was lost with its link, and its reader waited for ever (S3)](bugs/streams/an-abort-was-lost-with-its-link.md)
- [Aborts starved other tenants (S4)](bugs/streams/aborts-starved-other-tenants.md)
- [One tenant's waiting flows got another's aborted (S5, X7)](bugs/streams/waiting-flows-were-counted-by-coflow.md)
- [Accept returned a flow twice, once with an error (S6, A8)](bugs/streams/accept-returned-a-flow-twice.md)
- [recv confirmed bytes that were elsewhere, or not on disk (S7)](bugs/streams/recv-confirmed-bytes-that-were-elsewhere.md)
- [After a failed copy a reader skipped bytes (S8)](bugs/streams/a-failed-copy-skipped-bytes.md)
- [A restart forgot that a flow was doomed (S9, A9)](bugs/streams/a-restart-forgot-that-a-flow-was-doomed.md)
- [Accept waited for ever on a cancelled coflow (S10)](bugs/streams/accept-waited-on-a-cancelled-coflow.md)
- [A killed recv left a hidden file (S11)](bugs/streams/a-killed-recv-left-a-hidden-file.md)
- [Completion ended a retry whose receiver listened (A15)](bugs/streams/completion-ended-a-listeners-retry.md)
- [A kill let a delivered attempt be delivered again (S12)](bugs/streams/a-kill-let-an-attempt-be-delivered-again.md)
- [Flows timed out while they waited at the meter (S20)](bugs/streams/flows-timed-out-at-the-meter.md)
- [One tenant's aborts made a host forget another's (S21)](bugs/streams/aborts-were-charged-to-the-first-tenant.md)
- [Most aborts of a wide task were not repeated (S22)](bugs/streams/a-wide-tasks-aborts-were-not-repeated.md)
- [A writer forgot a reader that had no number (S23)](bugs/streams/a-writer-forgot-a-reader-without-a-number.md)
- [A restart forgot a reader that had died (S24)](bugs/streams/a-dead-reader-was-forgotten.md)
- 2027-01-05 [S25: A restart forgot a writer that had died](bugs/streams/a-dead-writer-was-forgotten.md)
- 2027-01-05 [S13: Tiny frames starved other tenants](bugs/streams/tiny-frames-starved-other-tenants.md)
- 2027-01-06 [C61: A completion ended a resumed retry](bugs/streams/a-completion-ended-a-resumed-retry.md)
- 2027-01-06 [C66: A reader exited before its confirmation had left](bugs/streams/a-reader-exited-before-its-confirmation-had-left.md)
- 2027-01-06 [C68: A repeated confirmation was answered before it was saved](bugs/streams/a-repeated-confirmation-was-answered-unsaved.md)
- 2027-01-06 [C69: A restart counted finished flows twice](bugs/streams/a-restart-counted-finished-flows-twice.md)
- 2027-01-06 [D42: A drained host took flows from an uninformed one](bugs/streams/a-drained-host-took-flows-from-an-uninformed-one.md)
- 2027-01-06 [N121: A confirmation of a failed flow succeeded](bugs/streams/a-confirmation-of-a-failed-flow-succeeded.md)
- 2027-01-06 [N122: A reader exited while its agent restarted](bugs/streams/a-reader-exited-while-its-agent-restarted.md)
- 2027-01-06 [N123: A copy to a slow writer was abandoned](bugs/streams/a-copy-to-a-slow-writer-was-abandoned.md)
- 2027-01-06 [N126: A restart counted retries twice](bugs/streams/a-restart-counted-retries-twice.md)
- 2027-01-06 [N127: Delivered retries were logged as failed](bugs/streams/delivered-retries-were-logged-as-failed.md)
- 2027-01-06 [S42, C130: A retry overtook the count of an aborted attempt](bugs/streams/a-retry-overtook-the-count-of-an-aborted-attempt.md)
- 2027-01-06 [N120: A restart forgot that a retry's coflow was complete](bugs/streams/a-restart-forgot-that-a-retrys-coflow-was-complete.md)
- 2027-01-06 [S63: A late retry was noted too late](bugs/streams/a-late-retry-was-noted-too-late.md)
- 2027-01-06 [C90: A running flow resumed behind a million confirmations](bugs/streams/a-running-flow-resumed-behind-old-confirmations.md)
- 2027-01-06 [T220: A reader saw the end before its agent had saved it](bugs/streams/a-reader-saw-the-end-before-its-agent-had-saved-it.md)
- 2027-01-06 [T224: A copy to a slow pipe was abandoned](bugs/streams/a-copy-to-a-slow-pipe-was-abandoned.md)
- 2027-01-06 [S50: A cancelled context passed for a flow's end](bugs/streams/a-cancelled-context-passed-for-a-flows-end.md)
- 2027-01-06 [S60: A reader failed a flow that was acknowledged](bugs/streams/a-reader-failed-a-flow-that-was-acknowledged.md)

### The log and the disks

- 2027-01-05 [An old disk made a second leader (C1)](bugs/log/an-old-disk-made-a-second-leader.md)
- 2027-01-05 [A second leader became a follower with a log of its own (C20)](bugs/log/a-second-leader-became-a-follower.md)
- 2027-01-05 [A revocation denied its own token (C22)](bugs/log/a-revocation-denied-its-own-token.md)
- 2027-01-05 [A bad sector passed for a torn write (C3)](bugs/log/a-bad-sector-passed-for-a-torn-write.md)
- 2027-01-05 [A frame whose sync had failed was read back as durable (D1)](bugs/log/a-failed-sync-was-read-back.md)
- 2027-01-05 [A refused data directory got advice that could not be followed (R1)](bugs/log/a-refused-directory-got-wrong-advice.md)
- 2027-01-05 [A busy cluster could not be backed up (C4)](bugs/log/a-busy-cluster-could-not-be-backed-up.md)
- 2027-01-05 [Reads hung when the last follower was removed (C5)](bugs/log/reads-hung-when-the-last-follower-left.md)
- 2027-01-05 [A leader that could not replicate led on (C6)](bugs/log/a-leader-that-could-not-replicate-led-on.md)
- 2027-01-05 [A limit that the registry refused left a cluster that never served (C11)](bugs/log/a-refused-limit-left-a-cluster-that-never-served.md)
- 2027-01-05 [A jump of the clock shortened the longer of two limits (C12)](bugs/log/a-jump-of-the-clock-shortened-a-limit.md)
- 2027-01-05 [A hung disk held the lock on the credentials (D3)](bugs/log/a-hung-disk-held-the-credentials-lock.md)
- 2027-01-05 [A log that nobody read stopped its daemon (D4)](bugs/log/a-stuck-log-stopped-its-daemon.md)
- 2027-01-05 [Five members on slow disks elected no leader (D7)](bugs/log/slow-disks-elected-no-leader.md)
- 2027-01-05 [An agent did not restart on a full or read-only disk (D8)](bugs/log/an-agent-did-not-restart-on-a-full-disk.md)
- 2027-01-05 [New secrets were not synced (D11)](bugs/log/new-secrets-were-not-synced.md)
- 2027-01-05 [X22: An old ID named a new coflow](bugs/log/an-old-id-named-a-new-coflow.md)
- 2027-01-05 [C30: An old disk repeated an ID](bugs/log/an-old-disk-repeated-an-id.md)
- 2027-01-05 [A stray ticket led a restarted agent out of its life (X30)](bugs/log/a-stray-ticket-led-a-restarted-agent-away.md)
- 2027-01-05 [An administrator's repeated call took effect twice (C31)](bugs/log/a-repeated-call-took-effect-twice.md)
- 2027-01-05 [C21: A founder strayed, and only the leader could tell it](bugs/log/a-founder-strayed-and-nobody-told-it.md)
- 2027-01-05 [C33: Members could copy a strayed founder's log](bugs/log/members-copied-a-strayed-founders-log.md)
- 2027-01-05 [C34: A wiped leader waited for entries that only it had held](bugs/log/a-wiped-leader-waited-for-its-own-entries.md)
- 2027-01-05 [One member dead and one crashed: why the wait stays (C10)](bugs/log/one-dead-and-one-crashed.md)
- 2027-01-05 [A founder that had strayed went on, though it was told (C40)](bugs/log/a-stray-founder-was-told-and-went-on.md)
- 2027-01-05 [A founder overtook the proofs of growth (C41)](bugs/log/a-founder-overtook-the-proofs.md)
- 2027-01-05 [Forged proofs kept a shared reader busy (C43)](bugs/log/forged-proofs-kept-a-reader-busy.md)
- 2027-01-05 [Agents ignored a lone member that was put back from a copy (C42)](bugs/log/agents-ignored-a-lone-members-old-disk.md)
- 2027-01-05 [An agent answered a greeting before it dropped the old link (S30)](bugs/log/an-answer-overtook-the-drop-of-a-link.md)
- 2027-01-05 [A log with no reader killed its daemon (D20)](bugs/log/a-log-with-no-reader-killed-its-daemon.md)
- 2027-01-05 [The directory kept a retired authority's signature (D21)](bugs/log/the-directory-kept-a-retired-signature.md)
- 2027-01-05 [A change of members was left half done (C32)](bugs/log/a-change-of-members-was-left-half-done.md)
- 2027-01-05 [Agents did not say why they ignored a leader (C50)](bugs/log/agents-did-not-say-why-they-ignored-a-leader.md)
- 2027-01-06 [D33: Agents relayed calls only to former members](bugs/log/agents-relayed-calls-only-to-former-members.md)
- 2027-01-06 [D34: A join listed former members](bugs/log/a-join-listed-former-members.md)
- 2027-01-06 [D36: A restore brought back forgotten coflows](bugs/log/a-restore-brought-back-forgotten-coflows.md)
- 2027-01-06 [D38: An old backup doubled its counts](bugs/log/an-old-backup-doubled-its-counts.md)
- 2027-01-06 [C71: A leader that could not write gave out tickets](bugs/log/a-leader-that-could-not-write-gave-tickets.md)
- 2027-01-06 [D90: A restart handed the cluster back to another life](bugs/log/a-restart-handed-the-cluster-back-to-another-life.md)
- 2027-01-06 [D91: Two old disks outnumbered a life that was still booting](bugs/log/two-old-disks-outnumbered-a-life-that-was-still-booting.md)
- 2027-01-06 [D92: A kill left a new cluster unformed](bugs/log/a-kill-left-a-new-cluster-unformed.md)
- 2027-01-06 [D93: One old disk of five left no leader](bugs/log/one-old-disk-of-five-left-no-leader.md)
- 2027-01-06 [D94: A memo was compared with another life's log](bugs/log/a-memo-was-compared-with-another-lifes-log.md)
- 2027-01-06 [S41: A move halted the new process](bugs/log/a-move-halted-the-new-process.md)
- 2027-01-06 [S46: A member answered its leader's former address](bugs/log/a-member-answered-its-leaders-former-address.md)
- 2027-01-06 [D96: An empty member was told to stop, because its address was spelt in two ways](bugs/log/an-empty-member-was-told-to-stop.md)
- 2027-01-06 [D97: A memo of another life kept a member out of a restored cluster](bugs/log/a-memo-kept-a-member-from-a-restored-cluster.md)
- 2027-01-06 [D100: A member could not vote for one whose move it had missed](bugs/log/a-member-could-not-vote-for-one-that-had-moved.md)
- 2027-01-06 [D101: A memo of another life kept a member out of a recovered cluster](bugs/log/a-memo-kept-a-member-from-a-recovered-cluster.md)
- 2027-01-06 [D121: A restore hid a lost upload from a seal of flows](bugs/log/a-restore-hid-a-loss-from-a-seal-of-flows.md)
- 2027-01-06 [D110: A restart of a recovered leader kept a member out](bugs/log/a-restart-kept-a-member-from-a-recovered-cluster.md)
- 2027-01-06 [C115, D161: A member could not catch up with a large registry](bugs/log/a-large-copy-outlasted-its-own-time-out.md)
- 2027-01-06 [C133: The runbook's remedy for a moved member lacked a step](bugs/log/a-remedy-for-a-moved-member-lacked-a-step.md)

### Identity and security

- 2027-01-05 [C2, N4: A cluster that formed anew trusted the last one's acknowledgements](bugs/security/a-new-cluster-trusted-old-acknowledgements.md)
- 2027-01-05 [D2: A restore gave a host's number twice](bugs/security/a-restore-gave-a-hosts-number-twice.md)
- 2027-01-05 [X6: A join token took over a live host](bugs/security/a-join-token-took-over-a-live-host.md)
- 2027-01-05 [A41: Tickets stayed expired after a clock was put right](bugs/security/tickets-stayed-expired-after-a-clock-was-put-right.md)
- 2027-01-05 [X2: Unread answers filled a coordinator](bugs/security/unread-answers-filled-a-coordinator.md)
- 2027-01-05 [X3: A call's headers had no bound](bugs/security/a-calls-headers-had-no-bound.md)
- 2027-01-05 [X5: Requests were decoded before they were charged](bugs/security/requests-were-decoded-before-they-were-charged.md)
- 2027-01-05 [X10: A stranger filled the log](bugs/security/a-stranger-filled-the-log.md)
- 2027-01-05 [X11: A stranger kept hosts from joining](bugs/security/a-stranger-kept-hosts-from-joining.md)
- 2027-01-05 [C9: A late administrator's call undid a later one](bugs/security/a-late-call-undid-a-setting.md)
- 2027-01-05 [C8: A deposed leader gave a ticket for a revoked token](bugs/security/a-deposed-leader-gave-a-ticket.md)
- 2027-01-05 [X9: Provisional tickets escaped admission](bugs/security/provisional-tickets-escaped-admission.md)
- 2027-01-05 [C7, X12: One tenant's seals filled every coordinator](bugs/security/one-tenants-seals-filled-the-coordinators.md)
- 2027-01-05 [X8: Revoking, removing and cancelling did not end access](bugs/security/revoking-did-not-end-access.md)
- 2027-01-05 [L1: Calls for the status expired every lease](bugs/security/status-calls-expired-every-lease.md)
- 2027-01-05 [L2: One tenant's lists stalled all registrations](bugs/security/lists-stalled-all-registrations.md)
- 2027-01-05 [D5: A host with useless credentials could not join again](bugs/security/useless-credentials-kept-a-host-out.md)
- 2027-01-05 [D6: The directory in the safe stopped working after a year](bugs/security/the-directory-in-the-safe-expired.md)
- 2027-01-05 [D9: A running command did not follow `ca.pem`](bugs/security/a-command-did-not-follow-its-authority.md)
- 2027-01-05 [X20: A cluster got its disks back, and the agents ignored it](bugs/security/a-cluster-got-its-disks-back-and-was-ignored.md)
- 2027-01-05 [X21: A ticket led an agent into a past life](bugs/security/a-ticket-led-an-agent-into-a-past-life.md)
- 2027-01-05 [X23: Estimates of decoded sizes crowded out large seals](bugs/security/estimates-crowded-out-large-seals.md)
- 2027-01-05 [X26: The agents' port closed the cluster's own connections](bugs/security/the-agents-port-closed-the-clusters-own-connections.md)
- 2027-01-05 [X27: Forged JWTs slowed forwarded calls](bugs/security/forged-jwts-slowed-forwarded-calls.md)
- 2027-01-05 [X28: One bad address spoilt other hosts' moves](bugs/security/one-bad-address-spoilt-all-moves.md)
- 2027-01-05 [X29: Calls for the status flooded the members with questions](bugs/security/status-calls-flooded-the-members.md)
- 2027-01-05 [X13: A cancelled coflow's ticket worked on hosts that had not heard of it](bugs/security/a-cancelled-ticket-worked-on-other-hosts.md)
- 2027-01-05 [X50: The seals of queued coflows could block an active one's](bugs/security/queued-seals-blocked-an-active-one.md)
- 2027-01-05 [X51: The registry's lists of hosts were in no pool](bugs/security/lists-of-hosts-had-no-bound.md)
- 2027-01-05 [X25: Sparse flows grew the leader](bugs/security/sparse-flows-grew-the-leader.md)
- 2027-01-05 [X52: Coflows on many hosts grew the leader](bugs/security/coflows-on-many-hosts-grew-the-leader.md)
- 2027-01-05 [L3: The leader held four times what it needed](bugs/security/the-leader-held-four-times-its-data.md)
- 2027-01-05 [X53: Three things that a caller could grow had no bound](bugs/security/three-tables-had-no-bound.md)
- 2027-01-05 [X54: One caller could fill six pools against the others](bugs/security/one-caller-could-fill-six-pools.md)
- 2027-01-05 [A42: A host whose clock was weeks ahead refused every ticket](bugs/security/a-fast-clock-expired-every-ticket.md)
- 2027-01-05 [A47: A jump of the leader's clock expired every ticket](bugs/security/a-jump-of-the-leaders-clock-expired-every-ticket.md)
- 2027-01-05 [N86: An old coflow kept expired tickets alive](bugs/security/an-old-coflow-kept-expired-tickets-alive.md)
- 2027-01-05 [N87: A jump of the clocks revived a revoked ticket](bugs/security/a-jump-revived-a-revoked-ticket.md)
- 2027-01-05 [X55: One tenant's acknowledgements could swamp the leader](bugs/security/acknowledgements-could-swamp-the-leader.md)
- 2027-01-05 [X70: One tenant's acknowledgements slowed the others'](bugs/security/one-tenants-acknowledgements-slowed-the-others.md)
- 2027-01-05 [X71: Paced acknowledgements multiplied the reports](bugs/security/paced-acknowledgements-multiplied-the-reports.md)
- 2027-01-05 [R35: The removal of the last host could crash the leader](bugs/security/the-last-hosts-removal-crashed-the-leader.md)
- 2027-01-05 [X72: A tenant could make the leader pass for slow](bugs/security/a-tenant-could-make-the-leader-pass-for-slow.md)
- 2027-01-05 [X73: Many narrow coflows held up other tenants' links](bugs/security/narrow-coflows-held-up-other-tenants-links.md)
- 2027-01-05 [X74: Any user could fill the ledger's place](bugs/security/any-user-could-fill-the-ledgers-place.md)
- 2027-01-05 [A48: An expired ticket held up its client's other flows](bugs/security/an-expired-ticket-held-up-its-client.md)
- 2027-01-05 [X24: Seals that waited kept their estimated size](bugs/security/waiting-seals-kept-their-estimates.md)
- 2027-01-05 [A stranger's watches hid the leader from every agent (X80)](bugs/security/a-strangers-watches-hid-the-leader-from-agents.md)
- 2027-01-05 [One user's long call held up all calls of a host (X81)](bugs/security/one-users-long-call-held-up-a-hosts-calls.md)
- 2027-01-05 [Answers that a tenant did not read filled a follower (X82)](bugs/security/unread-answers-filled-a-follower.md)
- 2027-01-05 [A call outlived its token's revocation (X83)](bugs/security/a-call-outlived-its-tokens-revocation.md)
- 2027-01-05 [A standing ticket outlived its expired token (X84)](bugs/security/a-standing-ticket-outlived-an-expired-token.md)
- 2027-01-05 [Joins held up the revocation of their own token (X85)](bugs/security/joins-held-up-their-tokens-revocation.md)
- 2027-01-05 [Replayed hellos took all of a node's time (X86)](bugs/security/replayed-hellos-took-a-nodes-time.md)
- 2027-01-05 [A stranger's calls came faster than they were refused (X87)](bugs/security/calls-came-faster-than-they-were-refused.md)
- 2027-01-05 [A stranger's hellos kept members apart (X90)](bugs/security/a-strangers-hellos-kept-members-apart.md)
- 2027-01-05 [Closed connections left a debt of calls (X91)](bugs/security/closed-connections-left-a-debt-of-calls.md)
- 2027-01-05 [A tenant's calls deposed a leader (X93)](bugs/security/a-tenants-calls-deposed-a-leader.md)
- 2027-01-05 [A tenant's calls over HTTP/2 depose a leader (X100, open)](bugs/security/calls-over-http2-depose-a-leader.md)
- 2027-01-06 [A disk of another life was taken for an old one (D40)](bugs/security/a-disk-of-another-life-was-taken-for-an-old-one.md)
- 2027-01-06 [A member that had moved still voted from its old address (S40, C100)](bugs/security/a-moved-member-voted-twice.md)
- 2027-01-06 [A second restore repeated numbers (D37)](bugs/security/a-second-restore-repeated-numbers.md)
- 2027-01-06 [D60: Numbers outran the clock, and a restore on a new machine repeated them](bugs/security/numbers-outran-the-clock.md)
- 2027-01-06 [Removed hosts were listed for ever (X94)](bugs/security/removed-hosts-were-listed-for-ever.md)
- 2027-01-06 [What a restore had undone could not be revoked (X95)](bugs/security/what-a-restore-undid-could-not-be-revoked.md)
- 2027-01-06 [D39: An expired token stood in for the last administrator](bugs/security/an-expired-token-stood-in-for-the-last-administrator.md)
- 2027-01-06 [D41: A running agent undid a new join](bugs/security/a-running-agent-undid-a-new-join.md)
- 2027-01-06 [D35: A replaced host stayed valid](bugs/security/a-replaced-host-stayed-valid.md)
- 2027-01-06 [D44: An upgrade let removed hosts back in](bugs/security/an-upgrade-let-removed-hosts-back-in.md)
- 2027-01-06 [D95: A copy of a member's disk answered for that member](bugs/security/a-copy-of-a-disk-answered-for-its-member.md)
- 2027-01-06 [D120: A host that had left the cluster kept its pooled connections](bugs/security/a-host-that-had-left-kept-its-pools.md)
- 2027-01-06 [D102: A configured copy of a member's disk answered for that member](bugs/security/a-configured-copy-answered-for-its-member.md)
- 2027-01-06 [D123: A rotation voided what agents kept in memory](bugs/security/a-rotation-voided-what-agents-kept-in-memory.md)
- 2027-01-06 [D125: A member that had moved kept a certificate for its old address](bugs/security/a-moved-member-kept-its-old-certificate.md)

### Scheduling

- 2027-01-05 [G1: A change of policy crashed busy agents](bugs/scheduling/a-change-of-policy-crashed-agents.md)
- 2027-01-05 [G2: A frozen receiver kept its part of the slice](bugs/scheduling/a-frozen-receiver-kept-its-share.md)
- 2027-01-05 [G3: A share that came and went was written off](bugs/scheduling/a-share-between-bursts-was-written-off.md)
- 2027-01-05 [G4: A changed weight did not reach some flows](bugs/scheduling/a-changed-weight-missed-some-flows.md)
- 2027-01-05 [G5: A reader that woke began its coflow's wait afresh](bugs/scheduling/a-waking-reader-began-the-wait-afresh.md)
- 2027-01-05 [G6: A crowded host probed too late for a slow path](bugs/scheduling/a-crowded-host-probed-too-late.md)
- 2027-01-05 [G7: A healthy path of 10 ms was graded faulty](bugs/scheduling/a-healthy-path-was-graded-faulty.md)
- 2027-01-05 [G8: Naps and short flows cost a tenant its share](bugs/scheduling/naps-and-short-flows-cost-a-share.md)
- 2027-01-05 [G25: One short nap cost a tenant its share](bugs/scheduling/one-short-nap-cost-a-share.md)
- 2027-01-05 [G9: A resting coflow kept the old policy's threshold](bugs/scheduling/a-resting-coflow-kept-an-old-threshold.md)
- 2027-01-05 [A45: A thousand handshakes kept each other from ending](bugs/scheduling/a-thousand-handshakes-kept-each-other-from-ending.md)
- 2027-01-06 [Slow handshakes multiplied (A89, in part)](bugs/scheduling/slow-handshakes-multiplied.md)
- 2027-01-05 [G30: A late retry waited for ever for a frozen agent](bugs/scheduling/a-late-retry-waited-for-a-frozen-agent.md)
- 2027-01-05 [G31: A slow host took its own queue for a long path](bugs/scheduling/a-slow-host-took-its-queue-for-a-path.md)
- 2027-01-05 [G32: Credit that a slow sender used late overfilled a port](bugs/scheduling/late-credit-overfilled-a-port.md)
- 2027-01-05 [G33: Brief stops diluted a slice that fitted twice](bugs/scheduling/brief-stops-diluted-a-slice-that-fitted-twice.md)
- 2027-01-05 [G36: Probes did not fit a slow port](bugs/scheduling/probes-did-not-fit-a-slow-port.md)
- 2027-01-05 [G37: Coflows stalled while they opened again](bugs/scheduling/coflows-stalled-while-they-opened-again.md)
- 2027-01-05 [G50: A reservation was never told](bugs/scheduling/a-reservation-was-never-told.md)
- 2027-01-05 [G51: A share that had collapsed was paid late](bugs/scheduling/a-collapsed-share-was-paid-late.md)
- 2027-01-05 [G61: A flow that could not move passed the meter](bugs/scheduling/a-flow-that-could-not-move-passed-the-meter.md)
- 2027-01-05 [G62: A reservation came before its reader](bugs/scheduling/a-reservation-came-before-its-reader.md)
- 2027-01-05 [G63, open: Brief stops among noisy hosts](bugs/scheduling/brief-stops-among-noisy-hosts.md)
- 2027-01-05 [G64: Naps diluted a wide slice at the floor](bugs/scheduling/naps-diluted-a-wide-slice-at-the-floor.md)
- 2027-01-05 [G66: A few flows kept a tenant waiting](bugs/scheduling/a-few-flows-kept-a-tenant-waiting.md)
- 2027-01-06 [C67: An observing host hung up on a paused reader](bugs/scheduling/an-observing-host-hung-up-on-a-paused-reader.md)
- 2027-01-06 [N124: Senders that came in turn overfilled an observing host](bugs/scheduling/senders-that-came-in-turn-overfilled-an-observing-host.md)

### Counts and endings of coflows

- 2027-01-05 [Counts stayed short after reboots](bugs/counts/counts-stayed-short-after-reboots.md) (N2, A10), and the design that replaced them
- 2027-01-05 [A wide shuffle overloaded the leader](bugs/counts/a-wide-shuffle-overloaded-the-leader.md) (N31)
- 2027-01-05 [A final count lacked a tunnel](bugs/counts/a-final-count-lacked-a-tunnel.md) (N34)
- 2027-01-05 [A crowded entrance counted only one way](bugs/counts/a-crowded-entrance-counted-one-way.md) (N70)
- 2027-01-05 [Marks were never synced](bugs/counts/marks-were-never-synced.md) (N32, in part)
- 2027-01-05 [A sender kept a delivery to itself](bugs/counts/a-sender-kept-a-delivery-to-itself.md) (A73, in part)
- 2027-01-05 [One tenant could flood the leader with marks](bugs/counts/one-tenant-could-flood-the-leader-with-marks.md) (N71), and what was tried for N33
- 2027-01-05 [A final count lacked marks that waited for their rate](bugs/counts/a-final-count-lacked-marks-that-waited.md) (N72)
- 2027-01-05 [A final count lacked marks that did not fit a report](bugs/counts/a-final-count-lacked-marks-that-did-not-fit.md) (N96)
- 2027-01-05 [A lost disk took what memory could have kept](bugs/counts/a-lost-disk-took-what-memory-could-keep.md) (A73 and N30, in part)
- 2027-01-06 [One tenant's coflows made all counts late](bugs/counts/one-tenants-coflows-make-all-counts-late.md) (N73; N111 is left)
- 2027-01-06 [An unproved size passed for an empty flow](bugs/counts/an-unproved-size-passed-for-an-empty-flow.md) (N95)
- 2027-01-06 [A final count did not wait for its only witness](bugs/counts/a-final-count-did-not-wait-for-its-only-witness.md) (N74; N110 is left)
- 2027-01-05 [A complete coflow showed less than its flows had](bugs/counts/a-complete-coflow-showed-less-than-its-flows-had.md) (N5)
- 2027-01-05 [An attempt that started again counted twice](bugs/counts/an-attempt-that-started-again-counted-twice.md) (A14)
- 2027-01-05 [A starved count in place waited for grants](bugs/counts/a-starved-count-in-place-waited-for-grants.md) (T55)
- 2027-01-05 [N1: One frozen agent kept a coflow active for ever](bugs/counts/a-frozen-agent-kept-a-coflow-active.md)
- 2027-01-05 [N6: A busy tenant's hung job was never abandoned](bugs/counts/a-busy-tenants-hung-job-was-never-abandoned.md)
- 2027-01-05 [N8: Attempts that differed by 256 failed their coflow](bugs/counts/attempts-256-apart-were-confused.md)
- 2027-01-05 [N3: One kill failed a coflow whose flows had all succeeded](bugs/counts/a-kill-lost-a-flows-success.md)
- 2027-01-05 [N7: A speculative reader that left during a restart failed its coflow](bugs/counts/a-reader-that-left-in-a-restart-failed-its-coflow.md)
- 2027-01-05 [N9: Renewing a key voided saved acknowledgements](bugs/counts/a-renewal-voided-saved-acknowledgements.md)
- 2027-01-05 [N11: Each failover restarted the idle time-out](bugs/counts/each-failover-restarted-the-idle-time-out.md)
- 2027-01-05 [N12: A slow reader's coflow was abandoned while it read](bugs/counts/a-slow-reader-was-abandoned.md)
- 2027-01-05 [N13: A slow sync let a success go unsaved](bugs/counts/a-slow-sync-let-a-success-go-unsaved.md)
- 2027-01-05 [N14: A silent exit hid a lost tunnel](bugs/counts/a-silent-exit-hid-a-lost-tunnel.md)
- 2027-01-05 [N15: A connection that ran at the floor was abandoned](bugs/counts/a-connection-at-the-floor-was-abandoned.md)
- 2027-01-05 [G60: Full reports put off a sender's acknowledgement](bugs/counts/full-reports-put-off-a-senders-acknowledgement.md)
- 2027-01-06 [C60: Agents forgot marks that no leader had saved](bugs/counts/agents-forgot-marks-that-no-leader-had-saved.md)
- 2027-01-06 [C62: A new idle time-out missed running coflows](bugs/counts/a-new-idle-time-out-missed-running-coflows.md)
- 2027-01-06 [C63: A later attempt with two receivers passed](bugs/counts/a-later-attempt-with-two-receivers-passed.md)
- 2027-01-06 [N125: Repeated flows counted twice towards a limit](bugs/counts/repeated-flows-counted-twice-towards-a-limit.md)
- 2027-01-06 [S43: Full disks abandoned a finished job](bugs/counts/full-disks-abandoned-a-finished-job.md)
- 2027-01-06 [C110, C131: The flows of a void provisional ticket went on](bugs/counts/a-void-tickets-flows-went-on.md)
- 2027-01-06 [C111, C112: A new leader showed counts that were many seconds old](bugs/counts/a-new-leader-showed-old-counts.md)
- 2027-01-06 [C113: A completion that the log had refused ignored a retry](bugs/counts/a-refused-completion-ignored-a-retry.md)
- 2027-01-06 [C114: Restarts of the coordinators suspended the queue's limit](bugs/counts/restarts-suspended-the-queues-limit.md)
- 2027-01-06 [S44: A retired authority left no standing ticket](bugs/counts/a-retired-authority-left-no-standing-ticket.md)
- 2027-01-06 [C116: A million retries failed a coflow, with a false reason](bugs/counts/a-million-retries-failed-a-coflow.md)
- 2027-01-06 [C117: Two sentences of the API's guide said too much](bugs/counts/two-sentences-of-the-api-said-too-much.md)
- 2027-01-06 [D124: A renewal voided a resting reader's receipt](bugs/counts/a-renewal-voided-a-resting-readers-receipt.md)
- 2027-01-06 [C117a: A retry was refused although its coflow was kept](bugs/counts/a-retry-was-refused-though-its-coflow-was-kept.md)
- 2027-01-06 [C135: A ticket that was redeemed late showed no count at first](bugs/counts/a-late-redemption-showed-no-count.md)

### Tests

- 2027-01-05 [S0: A test took good bytes for wrong ones](bugs/tests/a-test-took-good-bytes-for-wrong.md)
- 2027-01-05 [R20: A limit on slow hosts was a coin toss](bugs/tests/a-limit-on-slow-hosts-was-a-coin-toss.md)
- 2027-01-05 [A30: The audit excused more than the promises do](bugs/tests/the-audit-excused-more-than-the-promises.md)
- 2027-01-05 [A60: The audit looked away at changes of settings](bugs/tests/the-audit-looked-away-at-changes-and-tunnels.md)
- 2027-01-05 [A61: The audit gave tunnels a second](bugs/tests/the-audit-gave-tunnels-a-second.md)
- 2027-01-05 [A62: The audit took a host's word for its slice](bugs/tests/the-audit-took-a-hosts-word-for-its-slice.md)
- 2027-01-05 [A63: A pause excused a lost record for too long](bugs/tests/a-pause-excused-a-lost-record-for-too-long.md)
- 2027-01-05 [A80: A handover was on the record before it had happened](bugs/tests/a-handover-was-on-the-record-too-early.md)
- 2027-01-05 [A81: The simulator's registrations bore no clocks](bugs/tests/simulated-registrations-bore-no-clocks.md)
- 2027-01-05 [A82: The audit counted an idle time from a late answer](bugs/tests/the-audit-counted-an-idle-time-from-a-late-answer.md)
- 2027-01-05 [G80: A test of a reservation had lost its full port](bugs/tests/a-test-of-a-reservation-had-lost-its-full-port.md)
- 2027-01-05 [A49: The audit's server never read a request](bugs/tests/the-audits-server-never-read-a-request.md)
- 2027-01-05 [A74: The outside audit overlooked a connection that delivered nothing](bugs/tests/the-audit-overlooked-a-connection-that-delivered-nothing.md)
- 2027-01-05 [A test's stall seldom stalled the agent (X88)](bugs/tests/a-tests-stall-seldom-stalled.md)
- 2027-01-05 [A100: A test lost the pipe that its agent waited on](bugs/tests/a-test-lost-the-pipe-that-its-agent-waited-on.md)
- 2027-01-05 [A101: A test counted acknowledgements by their bytes](bugs/tests/a-test-counted-acknowledgements-by-their-bytes.md)
- 2027-01-06 [A130: Tests ran ahead of their cuts](bugs/tests/tests-ran-ahead-of-their-cuts.md)
- 2027-01-06 [A92: Readers read a backlog at once, and no port was overfilled](bugs/tests/readers-read-a-backlog-at-once.md)
- 2027-01-06 [A160: Another process tidied a test's ledger away](bugs/tests/another-process-tidied-a-tests-ledger-away.md)
- 2027-01-06 [A161: A test's script was still open in another test's child](bugs/tests/a-tests-script-was-busy.md)
- 2027-01-06 [A190: A seed of the torture met the margin for drifting clocks](bugs/tests/a-coflow-within-the-drift-of-a-reboot.md)
- 2027-01-06 [T253: A test gave a reset three seconds that takes over one](bugs/tests/a-test-gave-a-reset-three-seconds.md)
- 2027-01-06 [T254: A test waited for ever for a dial that had gone](bugs/tests/a-test-waited-for-a-dial-that-had-gone.md)
- 2027-01-06 [T251: A pool's failed dial dropped a server's bytes](bugs/tests/a-failed-dial-dropped-a-servers-bytes.md)
- 2027-01-06 [T250: Another connection hid a handshake](bugs/tests/another-connection-hid-a-handshake.md)
- 2027-01-06 [T252: A short user time-out met a full intake](bugs/tests/a-short-user-timeout-met-a-full-intake.md)
- 2027-01-06 [A191: A first tunnel to a new host was reset once, for no known reason](bugs/tests/a-first-tunnel-to-a-new-host-was-reset.md)
- 2027-01-06 [A192: A test's client knew only a leader that had been deposed](bugs/tests/a-tests-client-knew-only-a-deposed-leader.md)
- 2027-01-06 [A193: A test's silent connections timed out before they had reached the bound](bugs/tests/silent-connections-timed-out-before-the-bound.md)

## Records

- 2027-01-04 [Every measurement that the documents once reported, commit by commit](measurements/measurements.md)
- 2027-01-04 [The evidence for each promise, and the bugs that the checks found](measurements/guarantees-and-their-evidence.md)
- 2027-01-04 [The black-box audits, in order](measurements/black-box-audits.md)
- 2027-01-05 [What the fixes cost](measurements/what-the-fixes-cost.md)
