# The journal

The journal says why the code is as it is. An entry describes the code on its date, and uses the names of that time. [The manual](../README.md#documentation) says what is true now.

- A [decision](#decisions) gives the problem, the options with their numbers, and the guesses that were wrong.
- A [measurement](#measurements) records runs and audits.
- [The bugs](bugs/README.md) have their own index.

"Earlier experiments" were made before this code existed, with an ideal fluid model and small prototypes.
A new entry starts with a title and a date, and gets a line here. A decision also states its status.

## Start here

These twelve explain most of the design. An ID such as T91 names a bug, and [the known issues](../docs/known-issues.md) have the open ones.

| question | entry |
| --- | --- |
| Why do hosts decide, and not a central scheduler? | [What the leader decides](decisions/what-the-coordinator-decides.md) |
| How do a sender and a receiver agree on the next byte? | [Credit](decisions/credit.md) |
| How is a large shuffle found out early, with no size given? | [Bytes that wait](decisions/bytes-that-wait.md) |
| How does each tenant still get its share? | [The slice](decisions/the-slice-by-round-robin.md), and [weights](decisions/weights-that-divide.md) |
| How is a program's own connection paced? | [In place](decisions/in-place.md), and [granting in the kernel](decisions/in-band.md) |
| Why can only the job complete its connections? | [The job's word](decisions/only-the-jobs-word.md) |
| Why is a count sometimes withheld? | [A count is shown only when it is known](decisions/a-count-is-shown-only-when-it-is-known.md) |
| Why does a restarted coordinator wait? | [Why recovery is safe](decisions/why-recovery-is-safe.md) |
| Against what is it measured? | [An honest test bed](decisions/an-honest-test-bed.md) |
| Where does it stop working? | [At the limits of one machine](measurements/at-the-limits-of-one-machine.md) |

## Decisions

Each is current, unless it is marked as superseded.

### The scheduler

- 2027-01-04 [How senders and receivers agree without a central matcher](decisions/credit.md)
- 2027-01-04 [What the leader decides, and what it leaves to hosts](decisions/what-the-coordinator-decides.md)
- 2027-01-04 [Workloads that try to cheat the policy, and the allowance](decisions/attacking-the-policy.md)
- 2027-01-04 [What admission control should count](decisions/admission.md)
- 2027-01-05 [Keeping busy ports full by asking only for credit that will be used](decisions/committing-the-port.md)
- 2027-01-05 [The slice by deficit round robin, and one failure detector](decisions/the-slice-by-round-robin.md)
- 2027-01-05 [Making the scheduler and the agent readable, and the bugs that the reading found](decisions/reading-the-data-path.md)
- 2027-01-08 [The scheduler's windows, deficits and failure detector](decisions/the-scheduler-in-detail.md)
- 2027-01-08 [Why the promises have the limits that they have](decisions/limits-of-the-promises.md)
- 2027-01-08 [Bytes that wait count as sent, and where the mechanism loses to the ideal order](decisions/bytes-that-wait.md)
- 2027-01-08 [What a job sent before, and how little to trust it](decisions/what-a-job-sent-before.md)
- 2027-01-08 [Coflows that nobody names](decisions/inferred-coflows.md)
- 2027-01-08 [Probes by coflow, and the bound that whole segments set](decisions/probes-by-coflow.md)
- 2027-01-10 [A request goes first, whatever its coflow's rank](decisions/requests-go-first.md)
- 2027-01-10 [Weights that divide, minimums, caps and urgency](decisions/weights-that-divide.md)
- 2027-01-10 [Why lanes matched worse than streams](decisions/matching-lanes.md)
- 2027-01-10 [A head start gains too little for the room that it takes](decisions/a-head-start.md), not adopted
- 2027-01-04 [The first design of the reserved slice](decisions/the-slice-as-a-debt.md): **superseded**
- 2027-01-04 [The second design, which kept the slice's accounts by tenant](decisions/paying-by-tenant.md): **superseded**

### Racks

- 2027-01-08 [Racks: large coflows yield to delay](decisions/racks.md)
- 2027-01-08 [Keeping the slice on an uplink that is slower than a port](decisions/slow-uplinks.md)
- 2027-01-08 [Finding uplinks that nobody has declared](decisions/undeclared-racks.md)
- 2027-01-08 [Estimating an uplink that nobody has declared](decisions/estimating-an-uplink.md)
- 2027-01-08 [Naming an uplink that does not look full](decisions/naming-the-bottleneck.md)
- 2027-01-08 [Three queues in the switches](decisions/dscp.md)
- 2027-01-10 [An uplink that is full both ways](decisions/a-full-uplink.md)

### Connections in place

- 2027-01-05 [Scheduling a program's own connection with BPF](decisions/in-place.md)
- 2027-01-05 [Scheduling connections that no program claims](decisions/no-way-around.md)
- 2027-01-05 [Keeping the same promises in place as for streams](decisions/promises-in-place.md)
- 2027-01-08 [Connections that cannot be held, and traffic that misses the programs](decisions/what-cannot-be-held.md)
- 2027-01-08 [Granting in the kernel, so that no byte waits for a process](decisions/in-band.md)
- 2027-01-08 [What a claim costs](decisions/what-a-claim-costs.md)
- 2027-01-08 [Signals were charged as data](decisions/signals-charged-as-data.md)
- 2027-01-08 [What a slow port wastes on connections in place](decisions/what-a-slow-port-wastes.md)
- 2027-01-08 [Blocks in place](decisions/blocks-in-place.md)
- 2027-01-08 [Scheduling pods from inside their namespaces](decisions/pods.md)
- 2027-01-08 [Connections to a Service's cluster address](decisions/services.md)
- 2027-01-08 [Small fetches beside a giant on an unlisted port](decisions/beside-an-unlisted-giant.md)
- 2027-01-08 [Probes of one unit of TCP's window](decisions/unit-probes.md)
- 2027-01-09 [A grant counts until it is used or has expired](decisions/grants-count-until-they-expire.md)
- 2027-01-09 [The kernel pays a minimum](decisions/the-kernel-pays-a-minimum.md): **superseded**
- 2027-01-10 [Progress needs no agent](decisions/progress-needs-no-agent.md)
- 2027-01-10 [A claim is a label, and its own host answers it](decisions/a-claim-is-a-label.md)
- 2027-01-10 [The first claim between two hosts](decisions/the-first-claim-between-two-hosts.md)
- 2027-01-10 [How few messages end a claim](decisions/how-few-messages-end-a-claim.md)
- 2027-01-10 [One cursor gives each byte one owner](decisions/one-cursor.md)
- 2027-01-10 [Attaching on Linux 6.1](decisions/linux-6.1.md)
- 2027-01-10 [A dead agent is no worse than an expired lease](decisions/a-dead-agent-is-an-expired-lease.md)
- 2027-01-10 [A server's kernel guards its own port](decisions/a-server-guards-its-port.md)
- 2027-01-10 [Caps at the floor](decisions/caps-at-the-floor.md)
- 2027-01-10 [Hosts with no agent](decisions/hosts-with-no-agent.md)
- 2027-01-10 [Idle connections doze](decisions/idle-connections-doze.md)
- 2027-01-10 [TCP's window does not restart after a pause](decisions/no-restart-after-idling.md)
- 2027-01-10 [A kernel that keeps a port full while its agent sleeps or is late](decisions/a-late-agents-kernel.md): **superseded**
- 2027-01-10 [The clock ranks no more](decisions/the-clock-ranks-no-more.md)
- 2027-01-10 [Longer turns, and fewer signals](decisions/longer-turns.md)
- 2027-01-10 [What a grant costs an agent in place](decisions/what-a-grant-costs.md)
- 2027-01-10 [A host that cannot fill its port](decisions/a-host-that-cannot-fill-its-port.md)
- 2027-01-10 [Parked lanes](decisions/parked-lanes.md)

### Agents, streams, tunnels and engines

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
- 2027-01-05 [What a restarted agent learns before it serves](decisions/catching-up.md)
- 2027-01-05 [Keeping Spark's connections open from stage to stage](decisions/warm-connections.md)
- 2027-01-08 [Reopening all links on crowded cores](decisions/reopening-all-links.md)
- 2027-01-08 [Every agent has a second thread](decisions/a-second-thread.md)
- 2027-01-10 [What a wake-up costs, and which ones an agent can do without](decisions/what-a-wake-up-costs.md)
- 2027-01-08 [Connectors for Dask and Flink](decisions/connectors.md)
- 2027-01-08 [Overload must end](decisions/overload.md)
- 2027-01-08 [A core for the agent](decisions/a-core-for-the-agent.md)
- 2027-01-08 [Thousands of tunnels, and a small stream beside a crowd](decisions/thousands-of-tunnels.md)
- 2027-01-08 [What one link costs, and what was tried against that](decisions/what-one-link-costs.md)
- 2027-01-08 [The agent's jobs get types of their own, and it keeps one lock](decisions/dividing-the-agent.md)
- 2027-01-08 [The host's parts form a stack, and none points back](decisions/dividing-the-host.md)
- 2027-01-09 [A tunnel's address is its identity](decisions/a-tunnels-address-is-its-identity.md)
- 2027-01-10 [Real time only on crowded cores](decisions/real-time-only-on-crowded-cores.md)
- 2027-01-10 [One step for all that is ready](decisions/one-step-for-all-that-is-ready.md)
- 2027-01-10 [The plugin runs where stock Spark runs](decisions/spark-runs-where-stock-spark-runs.md)
- 2027-01-10 [The agent yields to its jobs while cores are idle](decisions/the-agent-yields-to-its-jobs.md)

### Endings and counts

- 2027-01-10 [Silence is no evidence](decisions/silence-is-no-evidence.md)
- 2027-01-05 [What may complete or fail a coflow](decisions/evidence.md)
- 2027-01-05 [When a tunnel is over, and what it has carried](decisions/the-end-of-a-tunnel.md)
- 2027-01-08 [A count rises after the end, and says when it is exact](decisions/a-count-rises-after-the-end.md)
- 2027-01-08 [Acknowledgements are saved first](decisions/acknowledgements-are-saved-first.md)
- 2027-01-08 [Counts stay current at scale](decisions/counts-stay-current-at-scale.md)
- 2027-01-08 [A released claim ends in one hop](decisions/a-shorter-ending.md)
- 2027-01-08 [No switch for a right answer](decisions/no-switch-for-a-right-answer.md)
- 2027-01-09 [A Python block does not guess](decisions/a-python-block-does-not-guess.md)
- 2027-01-09 [No end is held back, and none is guessed](decisions/no-end-is-held-or-guessed.md)
- 2027-01-09 [No host proves that it had no connection](decisions/no-host-proves-that-it-had-no-connection.md)
- 2027-01-09 [Only the job's word completes connections](decisions/only-the-jobs-word.md)
- 2027-01-09 [A seal names its attempts](decisions/a-seal-names-its-attempts.md)
- 2027-01-09 [A reader cannot know its flow's fate (T220)](decisions/a-reader-cannot-know-its-flows-fate.md)
- 2027-01-09 [Only the log confirms](decisions/only-the-log-confirms.md)
- 2027-01-09 [A count is shown only when it is known](decisions/a-count-is-shown-only-when-it-is-known.md)
- 2027-01-09 [A count settles, and the leader alone says how late bytes are counted](decisions/a-count-settles.md)
- 2027-01-09 [Counts that nobody can know](decisions/counts-that-nobody-can-know.md)
- 2027-01-09 [What a delivery waits for](decisions/what-a-delivery-waits-for.md)
- 2027-01-09 [Six attempts at counts and numbers](decisions/six-attempts-at-counts-and-numbers.md)
- 2027-01-10 [Hosts report rising totals](decisions/hosts-report-rising-totals.md)
- 2027-01-10 [A record follows its coflow](decisions/a-record-follows-its-coflow.md): **superseded**
- 2027-01-10 [Late records are joined on reading](decisions/late-records-are-joined-on-reading.md)
- 2027-01-10 [A bill outlives its agent](decisions/a-bill-outlives-its-agent.md)
- 2027-01-04 [Counting a coflow's last bytes through crashes](decisions/the-final-count.md): **superseded**
- 2027-01-05 [Rebuilding the count of a dead agent](decisions/bases-and-tails.md): **superseded**
- 2027-01-08 [One rule for completion](decisions/one-rule-for-completion.md): **superseded**
- 2027-01-08 [What only the job knows](decisions/what-only-the-job-knows.md): **superseded**
- 2027-01-08 [How a client tells a clean end from a broken one, and when it gives its word](decisions/when-a-client-gives-its-word.md): **superseded**
- 2027-01-09 [What ends a Go block's stream cleanly](decisions/explicit-ends-in-go.md): **superseded**
- 2027-01-09 [An end needs the job's word, or no reader](decisions/an-end-needs-a-word-or-no-reader.md): **superseded**
- 2027-01-09 [Committed before it starts](decisions/committed-before-it-starts.md): **superseded**
- 2027-01-09 [Which retries need a leader](decisions/which-retries-need-a-leader.md): **superseded**
- 2027-01-09 [Verdicts in an unfinished upgrade](decisions/verdicts-in-an-unfinished-upgrade.md): **superseded**
- 2027-01-09 [A new leader knows, or waits](decisions/a-new-leader-knows-or-waits.md): **superseded**
- 2027-01-10 [Saved means the log, or two disks](decisions/saved-means-the-log-or-two-disks.md)
- 2027-01-10 [The quota is the ticket's record](decisions/the-quota-is-the-tickets-record.md)
- 2027-01-10 [What the control plane costs](decisions/what-the-control-plane-costs.md)

### The coordinators

- 2027-01-04 [A commit in one fsync](decisions/commit-latency.md)
- 2027-01-04 [Where a client's call spends its time](decisions/the-path-of-a-call.md)
- 2027-01-04 [Registrations in a burst, at 10,000 hosts](decisions/a-crowd-of-calls.md)
- 2027-01-04 [Failover in 0.3 s](decisions/failover.md)
- 2027-01-04 [How clients find the leader, and never get a stale answer](decisions/finding-the-leader.md)
- 2027-01-04 [Coordinators that return with an empty or old disk](decisions/forgetful-members.md)
- 2027-01-04 [The connection between agents and coordinators](decisions/agents-link.md)
- 2027-01-04 [Sharding the planner by coflow and by host](decisions/books-and-desks.md)
- 2027-01-05 [Sending the leader fewer messages](decisions/sending-less.md)
- 2027-01-05 [Requests that arrive after their retry](decisions/late-requests.md)
- 2027-01-05 [Recovering from restarts without an operator](decisions/coming-back.md)
- 2027-01-05 [Moving to etcd's Raft library](decisions/the-raft-library.md)
- 2027-01-05 [Partitions and reboots that stopped everything in silence](decisions/cuts-and-reboots.md)
- 2027-01-08 [Twenty thousand hosts on one leader](decisions/twenty-thousand-hosts.md)
- 2027-01-08 [Leases do not wait for plans](decisions/leases-do-not-wait-for-plans.md)
- 2027-01-08 [A cheap log](decisions/a-cheap-log.md)
- 2027-01-08 [A planner in turns](decisions/a-planner-in-turns.md)
- 2027-01-08 [An overloaded leader](decisions/an-overloaded-leader.md)
- 2027-01-08 [Where a registration waits](decisions/where-a-registration-waits.md)
- 2027-01-08 [A punctual leader is given up sooner](decisions/a-punctual-leader.md)
- 2027-01-08 [A cluster of one grows only on new ports](decisions/growing-from-one.md)
- 2027-01-08 [Why a coordinator that returns is safe, and when it must wait](decisions/why-recovery-is-safe.md)
- 2027-01-09 [A caller's next calls wait until the process has caught up](decisions/calls-wait-for-the-process.md)
- 2027-01-09 [Raft hears of a write before it is durable](decisions/raft-hears-of-a-write-early.md)
- 2027-01-09 [Quotas go back at once](decisions/quotas-go-back-at-once.md)
- 2027-01-10 [A killed or stopped leader delays calls for tens of milliseconds](decisions/a-restart-delays-nobody.md)
- 2027-01-10 [Two of three coordinators pledge to do without the third](decisions/a-pledge-between-two.md)
- 2027-01-10 [What a small coflow costs the leader](decisions/what-a-small-coflow-costs.md)
- 2027-01-10 [Cells](decisions/cells.md)
- 2027-01-10 [What fills in the leader in a burst, and at a change of leader](decisions/the-leader-in-a-burst.md)
- 2027-01-05 [Provisional tickets, which let flows start before the commit](decisions/starting-before-the-commit.md): **superseded**
- 2027-01-08 [What a large leader spends](decisions/what-a-large-leader-spends.md): **superseded**
- 2027-01-08 [The job's own agent admits its coflows](decisions/homes.md): **superseded**
- 2027-01-08 [A restart frees its quota's slots, and keeps its tickets](decisions/a-restart-frees-its-slots.md): **superseded**
- 2027-01-08 [A coordinator that crashes, and returns in the same boot](decisions/a-crash-in-the-same-boot.md): **superseded**

### Operations and security

- 2027-01-10 [The laws of a policy file](decisions/the-laws-of-a-policy-file.md)
- 2027-01-04 [Tickets that an agent can check alone](decisions/trust.md)
- 2027-01-04 [A dashboard that does not slow the leader](decisions/seeing-it.md)
- 2027-01-04 [Testing what operators and attackers do](decisions/operating-it.md)
- 2027-01-05 [Bounding what one caller can make a node hold](decisions/floods.md)
- 2027-01-05 [Hosts that an autoscaler adds and removes](decisions/hosts-that-come-and-go.md)
- 2027-01-05 [Accepting tokens from other issuers](decisions/jwts.md)
- 2027-01-05 [Observe mode, for a gradual rollout](decisions/observing.md)
- 2027-01-08 [Release 0.3.0 talks only to itself, and opens what earlier ones stored](decisions/one-protocol-a-release.md)
- 2027-01-08 [Addresses, numbers and files as people write them](decisions/reading-what-people-write.md)
- 2027-01-09 [How a client knows that it speaks to the agent](decisions/knowing-the-agent.md)
- 2027-01-09 [An agent that cannot check a port opens none](decisions/an-agent-without-capabilities.md)
- 2027-01-09 [Nodes speak one protocol, and an upgrade stops the coordinators once](decisions/nodes-speak-one-protocol.md)
- 2027-01-09 [No clock decides an identity](decisions/no-clock-decides-an-identity.md)
- 2027-01-09 [What the model of trust leaves open](decisions/what-the-model-of-trust-leaves-open.md)
- 2027-01-10 [Who was really ahead](decisions/who-was-ahead.md)
- 2027-01-10 [Records of ended coflows, outside the log](decisions/yesterdays-records.md)
- 2027-01-05 [One protocol number, and an upgrade that the operator finishes](decisions/upgrades.md): **superseded**

### Testing and measuring

- 2027-01-04 [Simulating every frame of 2,000 hosts](decisions/the-simulator.md)
- 2027-01-04 [Auditing half a billion frames](decisions/auditing-at-scale.md)
- 2027-01-04 [Showing that the audit can fail](decisions/can-the-audit-fail.md)
- 2027-01-04 [Injecting faults without root](decisions/the-test-bed.md)
- 2027-01-04 [Probes that tell a stalled machine from a stalled scheduler](decisions/whose-stall-was-it.md)
- 2027-01-05 [A quick test suite, and the long audits on the new core](decisions/quick-tests.md)
- 2027-01-05 [Comparing with the strongest form of each baseline](decisions/honest-baselines.md)
- 2027-01-05 [When a run is broken, void or good](decisions/what-a-verdict-may-say.md)
- 2027-01-05 [Generating the documents' figures and reference](decisions/generated-documents.md)
- 2027-01-08 [One launcher, stages side by side, and marks that always show their bugs](decisions/stages-of-ci.md)
- 2027-01-08 [Measuring the path that programs use](decisions/measuring-in-place.md)
- 2027-01-08 [A short manual, and what left it](decisions/a-short-manual.md)
- 2027-01-08 [A process for each host's tasks](decisions/a-process-for-each-host.md)
- 2027-01-09 [Auditing the job's word, named attempts and withheld counts](decisions/auditing-the-jobs-word.md)
- 2027-01-09 [Fourteen places where the documents disagreed](decisions/fourteen-contradictions.md)
- 2027-01-09 [An honest test bed: the best peers, and jobs that act as connectors do](decisions/an-honest-test-bed.md)
- 2027-01-10 [Every run says where its time went](decisions/the-table-of-time.md)

## Measurements

- 2027-01-10 [Testers of the first mends after 0.4.0](measurements/testers-of-the-first-mends-after-0.4.0.md)
- 2027-01-10 [The rivals in turn](measurements/the-rivals-in-turn.md)
- 2027-01-04 [Profiling the leader](measurements/the-leaders-bottleneck.md)
- 2027-01-04 [The first working build, as a baseline](measurements/baseline.md)
- 2027-01-04 [Why the kernel counted more bytes than the gates](measurements/the-kernels-count.md)
- 2027-01-04 [What runs on separate machines showed](measurements/real-machines.md)
- 2027-01-04 [Bugs that tests found only under load](measurements/tests-on-a-crowded-machine.md)
- 2027-01-04 [A review by someone new to the code](measurements/reading-it-fresh.md)
- 2027-01-04 [Every measurement that the documents once reported, commit by commit](measurements/measurements.md)
- 2027-01-04 [The evidence for each promise, and the bugs that the checks found](measurements/guarantees-and-their-evidence.md)
- 2027-01-04 [The black-box audits, in order](measurements/black-box-audits.md)
- 2027-01-05 [Counting the leader's packets](measurements/counting-packets.md)
- 2027-01-05 [The figures of release 0.2.0](measurements/release-0.2.0.md)
- 2027-01-05 [A thousand real hosts](measurements/a-thousand-real-hosts.md)
- 2027-01-05 [Adversarial workloads in the simulator](measurements/sieges-in-virtual-time.md)
- 2027-01-05 [Faults that outlast every time-out](measurements/longer-than-every-time-out.md)
- 2027-01-05 [The last failing seeds, floods, and slow hosts](measurements/the-tail-of-the-torture.md)
- 2027-01-05 [An independent check of the tests that were changed](measurements/changed-tests.md)
- 2027-01-05 [An independent audit of streams, tunnels and connections in place](measurements/an-audit-of-all-three-transports.md)
- 2027-01-05 [What the fixes cost](measurements/what-the-fixes-cost.md)
- 2027-01-05 [An independent audit of the nine promises](measurements/an-independent-audit-of-nine-promises.md)
- 2027-01-05 [Every change and known issue of release 0.2.0](measurements/changes-and-issues-of-release-0.2.0.md)
- 2027-01-05 [Every run of the outside audit up to release 0.2.0](measurements/the-audits-of-release-0.2.0.md)
- 2027-01-08 [Connections in place on separate machines](measurements/in-place-on-separate-machines.md)
- 2027-01-08 [A thousand hosts in place](measurements/a-thousand-hosts-in-place.md)
- 2027-01-08 [The outside audit of the new endings](measurements/auditing-the-new-endings.md)
- 2027-01-08 [Auditing connections in place again, and on busy cores](measurements/auditing-in-place-again.md)
- 2027-01-08 [Who starves in the busy audit](measurements/who-starves-in-the-busy-audit.md)
- 2027-01-08 [The tail in place on one machine](measurements/the-tail-on-one-machine.md)
- 2027-01-08 [Connections in place, in the simulator](measurements/in-place-in-the-simulator.md)
- 2027-01-08 [Fresh seeds in place](measurements/fresh-seeds-in-place.md)
- 2027-01-08 [Torture on fresh seeds, before release 0.3.0](measurements/torture-before-the-release.md)
- 2027-01-08 [The targets for racks and for the order](measurements/targets-for-racks-and-the-order.md)
- 2027-01-08 [A second reader of the endings](measurements/a-second-reader-of-the-endings.md)
- 2027-01-08 [The tests that changed since 0.2.0](measurements/the-tests-that-changed-since-0.2.0.md)
- 2027-01-08 [A reader of pods, inferred coflows and connectors](measurements/a-reader-of-pods-and-connectors.md)
- 2027-01-08 [A reader of pods and racks](measurements/a-reader-of-pods-and-racks.md)
- 2027-01-08 [A reader of Services and uplinks](measurements/a-reader-of-services-and-uplinks.md)
- 2027-01-08 [A reader of blocks and homes](measurements/a-reader-of-blocks-and-homes.md)
- 2027-01-08 [A reader of releases and the registry](measurements/a-reader-of-releases-and-the-registry.md)
- 2027-01-08 [A reader's check of 0.3.0](measurements/a-readers-check-of-0.3.0.md)
- 2027-01-08 [A newcomer reads the manual](measurements/a-newcomer-reads-the-manual.md)
- 2027-01-08 [The targets for a real cluster](measurements/a-real-clusters-targets.md)
- 2027-01-08 [Against release 0.2.0](measurements/against-release-0.2.0.md)
- 2027-01-08 [The figures of release 0.3.0](measurements/release-0.3.0.md)
- 2027-01-08 [Two tests that pass only on crowded cores](measurements/two-tests-that-pass-only-when-crowded.md)
- 2027-01-08 [The targets of homes, and why five are missed](measurements/the-targets-of-homes.md)
- 2027-01-08 [The targets of the kernel's path](measurements/targets-of-the-kernel-path.md)
- 2027-01-09 [A soak of the engines](measurements/a-soak-of-the-engines.md)
- 2027-01-09 [The tests that changed since 0.3.0](measurements/the-tests-that-changed-since-0.3.0.md)
- 2027-01-09 [What true answers cost](measurements/what-true-answers-cost.md)
- 2027-01-09 [A second reader of tests, proofs and excuses](measurements/a-second-reader-of-tests-proofs-and-excuses.md)
- 2027-01-09 [A second reader of the agents and the clients](measurements/a-second-reader-of-the-agents-and-clients.md)
- 2027-01-09 [Rates in place, with grants that expire](measurements/rates-in-place-with-expiring-grants.md)
- 2027-01-09 [A reader of the rules for ends, counts and grants](measurements/a-reader-of-the-rules-for-ends-counts-and-grants.md)
- 2027-01-09 [A second reading of changed tests and four proofs](measurements/a-second-reading-of-changed-tests-and-four-proofs.md)
- 2027-01-09 [A record of all promises](measurements/a-record-of-all-promises.md)
- 2027-01-09 [Torture under the job's word](measurements/torture-under-the-jobs-word.md)
- 2027-01-09 [A second reading of endings and counts](measurements/a-second-reading-of-endings-and-counts.md)
- 2027-01-09 [Endings and counts, checked from outside](measurements/the-five-rules-from-outside.md)
- 2027-01-10 [A thousand hosts in place, again](measurements/a-thousand-hosts-again.md)
- 2027-01-10 [Ten seeds that missed a share, a floor or progress](measurements/ten-seeds-traced.md)
- 2027-01-10 [The last flow of each small shuffle, and the ideal order on `habits`](measurements/the-last-flow-of-each-small-shuffle.md)
- 2027-01-10 [The targets of 0.4.0](measurements/the-targets-of-0.4.0.md)
- 2027-01-10 [The runs for 0.4.0](measurements/the-runs-for-0.4.0.md)
- 2027-01-10 [At the limits of one machine](measurements/at-the-limits-of-one-machine.md)
- 2027-01-10 [The small shuffle's path, step by step](measurements/the-small-shuffles-path-step-by-step.md)
- 2027-01-10 [A last reading of the mends](measurements/a-last-reading-of-the-mends.md)
- 2027-01-10 [A second reading of early answers, the floor and the connectors](measurements/a-second-reading-of-early-answers-and-the-floor.md)
- 2027-01-10 [A reader of pledges, bills and changed tests](measurements/a-reader-of-pledges-bills-and-changed-tests.md)
- 2027-01-10 [Caps, minimums and early answers, checked from outside](measurements/caps-minimums-and-early-answers-from-outside.md)
- 2027-01-10 [A reader of requests, replays and changed tests](measurements/a-reader-of-requests-replays-and-changed-tests.md)
- 2027-01-10 [Records, bills and external servers, checked from outside](measurements/records-bills-and-external-servers-from-outside.md)
- 2027-01-10 [The last check from outside before 0.4.0](measurements/the-last-check-from-outside.md)
- 2027-01-10 [A newcomer follows a shuffle, and adds a flag](measurements/a-newcomer-follows-a-shuffle.md)
- 2027-01-10 [The runs for release 0.4.0](measurements/the-runs-for-release-0.4.0.md)
- 2027-01-10 [The last reading before 0.4.0](measurements/the-last-reading-before-0.4.0.md)
- 2027-01-10 [Where the time goes at the limits](measurements/where-the-time-goes-at-the-limits.md)
- 2027-01-10 [A reader of the work on limits](measurements/a-reader-of-the-work-on-limits.md)
