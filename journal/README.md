# The journal

One entry for each key decision: the problem, what was tried with its numbers, and the guesses that were wrong. "Earlier experiments" were made before this
code existed, with an ideal fluid model and small prototypes.

**The scheduler**
- [Matching senders to receivers without a matchmaker](credit.md)
- [The slice is a debt, not a reservation](the-slice-as-a-debt.md), and [it is owed to tenants, not flows](paying-by-tenant.md)
- [Filling busy ports: ask only for what will be used](committing-the-port.md), and [the slice by deficit round robin](the-slice-by-round-robin.md), which replace the two above
- [What the coordinator decides, and what it leaves to hosts](what-the-coordinator-decides.md)
- [Attacking the policy](attacking-the-policy.md)
- [Admission: what to count](admission.md)

**The coordinators**
- [A commit in one fsync](commit-latency.md), and [starting before it](starting-before-the-commit.md)
- [The path of a call](the-path-of-a-call.md), and [a crowd of them](a-crowd-of-calls.md)
- [Sending the leader far less](sending-less.md)
- [Failover in 0.3 s](failover.md), and [finding the leader](finding-the-leader.md)
- [Requests that arrive late](late-requests.md)
- [Members that return with an empty or old disk](forgetful-members.md), and [coming back without a person](coming-back.md)
- [Changing the Raft library](the-raft-library.md)
- [The link between agents and coordinators](agents-link.md)
- [Following the leader's bottleneck](the-leaders-bottleneck.md), and [a planner that does less, on more threads](books-and-desks.md)
- [The last bytes of a coflow](the-final-count.md)
- [An agent catches up before it acts](catching-up.md)
- [Three faults that nobody noticed](cuts-and-reboots.md)

**The data path**
- [Who holds the bytes](who-holds-the-bytes.md)
- [The cost is in waking up](wake-ups.md), [the tail on small, shared machines](slow-hosts.md), and [a host that is slower than its ports](the-brake.md)
- [What a slow host's queue is made of](gathering-messages.md)
- [Who is at fault?](who-is-at-fault.md)
- [Filling a fast port](filling-a-fast-port.md), [lending memory](lending-memory.md), and [a thousand streams](a-thousand-streams.md)
- [Tunnels](tunnels.md), [getting between Spark and the network](spark-plugin.md), and [connections that outlive their stages](warm-connections.md)
- [Scheduling a program's own connection](in-place.md), and [one that nobody claims](no-way-around.md)
- [What completes or fails a coflow](evidence.md)

**Operating it**
- [Tickets that carry their keys](trust.md)
- [Seeing the cluster without slowing it](seeing-it.md)
- [Floods: a pool, and a floor for each caller](floods.md)
- [Hosts that come and go](hosts-that-come-and-go.md)
- [Trusting another's tokens](jwts.md)
- [Testing what operators and attackers do](operating-it.md)

**Knowing that it works**
- [The baseline](baseline.md), and [the other policies at their best](honest-baselines.md)
- [Simulating every frame of 2,000 hosts](the-simulator.md), and [sieges in virtual time](sieges-in-virtual-time.md)
- [Auditing half a billion frames](auditing-at-scale.md), [can the audit fail?](can-the-audit-fail.md), and [what a verdict may say](what-a-verdict-may-say.md)
- [Faults without root, and a stopwatch that can be trusted](the-test-bed.md)
- [Why the kernel counted more than the gates](the-kernels-count.md)
- [Faults longer than every time-out](longer-than-every-time-out.md)
- [Whose stall was it?](whose-stall-was-it.md)
- [What separate machines showed](real-machines.md)
- [What the tests found on a crowded machine](tests-on-a-crowded-machine.md)
- [Reading it fresh](reading-it-fresh.md), and [a second reading of the tests that changed](changed-tests.md)
- [Observing before enforcing](observing.md)
