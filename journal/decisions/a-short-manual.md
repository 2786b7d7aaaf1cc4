# A short manual, and what left it

2027-01-08

Status: current

The documents had grown to about 80,000 words. Known issues took 83% of the README, and the list of promises had 11,000 words of diary before its current verdict. A newcomer could not tell a rule from the story of a bug.

Cutting alone would have lost reasons and limits that still hold, and shortening each sentence had already made riddles. So each passage was sorted by its reader.

| a passage that | went to |
| --- | --- |
| a user needs in order to act | the manual, once |
| is only looked up, such as the bound of a table | `docs/reference` |
| gives a reason or a proof | the decisions: [recovery](why-recovery-is-safe.md), [the limits](limits-of-the-promises.md), [the scheduler](the-scheduler-in-detail.md), and below |
| tells what happened | the measurements: [the audits](../measurements/the-audits-of-release-0.2.0.md), [changes and issues](../measurements/changes-and-issues-of-release-0.2.0.md) |

The aim is about 900 words for the README, and 23,000 for `cat docs/*.md CHANGELOG.md | wc -w`.

The sections below are as the manual of release 0.2.0 had them. Counts no longer delay an ending, and the rule for endings has changed.

## Troubles known from other shuffle services

Operators of other systems have reported these. The table says what shufflefair does about each, and where that falls short.

| trouble | what shufflefair does | limit |
| --- | --- | --- |
| A burst from one tenant slows all the others. | Each has a guaranteed share of every port, and one that floods is served after the others. The dashboard and the metrics set what each received beside its guarantee. | Traffic that goes around the agents is not held back: see [security](../../docs/security.md). |
| Upgrading hundreds of nodes takes days. | Agents keep no payload, so they [restart](../../docs/operations.md#upgrading) in batches of any size, with no drain. | Tunnels through a restarting agent are reset, which [fails their coflows](../../docs/tunnels.md#how-a-coflow-ends) unless the job retries them. Across a change of protocol, all agents must be upgraded together. |
| Jobs die with the shuffle daemon. | Streams resume at the byte where they were, if the agent is back within a minute. Spark can fetch directly when it cannot tunnel. | |
| A limit is set, and nothing enforces it. | Every byte needs a grant. Metrics show grants beside bytes moved, an alert fires above 105%, and `doctor` tests that a real flow is shaped. | |
| Falling back is dangerous, or nobody sees it. | With no lease an agent drops to a stated floor, fails `/readyz` and counts it. Broken tunnels and Spark's fallbacks are counted by reason. | Spark's counts are in Spark's own metrics. |
| Caps leave capacity idle. | There are no caps, only an order. Whatever the slice or the first in line does not use goes to the next. | The floor is a cap, for as long as there is no lease. |
| A new quota does nothing to running shuffles. | Weights, the slice and capacities [reach running coflows](../../docs/operations.md#changing-settings) with the next lease, and any coflow can be cancelled. | A lower `--max-active` holds back only new coflows. |
| Metrics explode with label values. | None names a coflow, and an agent's do not grow with the cluster. `explain` answers for one coflow when asked. | |
| There are hundreds of settings, and other services to run. | One binary with its own Raft, and [one short file](../../docs/reference/configuration.md). | |

## Service counts

A coflow's `serviceBytes` is how far its flows had come at the last checkpoint, so it trails the receivers by up to about 0.6 s. It never falls, even across a failover, and never exceeds the bytes sent.
A new leader answers about a coflow of an earlier term only once it has heard the hosts and saved their counts. It waits up to a second for a host that is silent.
A byte counts once, however often it is retransmitted. Bytes that are still on their way may count.

A complete coflow shows its flows' sizes, and what its aborted attempts had moved, as far as their hosts had reported by then. After a retry it waits up to 0.5 s for the reports of the earlier attempts. A cancelled coflow keeps its last checkpoint.

The count is a sum of **marks**. Both agents of an attempt report the most of its bytes that they know to have been sent, and the leader keeps the highest. Either agent stands in for the other, and both write their marks to disk for their successors.
A reader also shows a new agent its **receipt**, which is the old agent's signed note of how much it had delivered. A job cannot inflate its count, because an agent accepts no offset without a receipt.
A flow that is confirmed without one counts by its marks, and its coflow waits up to 10 s for all hosts to report theirs.
The guarantees say [what can still be lost](limits-of-the-promises.md#byte-counts-after-crashes).

A host is **crowded** if it has more flows than its part of 131,072, which is 65 among 2,000 hosts. It then withholds marks, and reports the sum of what it has received of each coflow.
Each receiver counts for the larger of its sum and its marks. A withheld mark is reported once its flow fails, its link breaks, or the leader misses the other host. So a wide shuffle costs the leader a row for each host, and not for each flow.
The marks that a host does report keep to [their tenant's rate](../../docs/reference/bounds.md). While some wait, the receiver reports its sum too, and their coflow does not complete. One of streams waits for 10 s at most.
The rows and sums have a rate too. Beyond it a tenant's coflows take turns in a host's reports, and each may complete, or be abandoned, that much later.

An agent keeps 524,288 marks for a tenant, and refuses further flows until a leader has had some for 10 s. At the leader a mark takes 100 bytes of [the tenant's 512 MB](../../docs/reference/bounds.md).
A delivered flow needs none, unless it is a retry, and all tunnels from one agent to another share one.

A registration that `continues` an earlier coflow of the same tenant inherits that coflow's attained service. Retrying a large stage under a new name therefore does not send it back to the top queue.

## Connections in place

Each direction is an ordinary flow to both gates, so the order, the slice, leases and reports apply to it unchanged. But the bytes are sent by the program's own TCP, and that makes these differences.

### Port capacity

**The kernel holds back every byte that has no grant, unless its connection has a *head start*.** A head start is one segment, about 2.5 KB at an MTU of 1,500. It lets a short request leave at once, and later grants repay it.

Both gates keep room for head starts, which together take at most 8% of a port's 100 ms. The receiving agent divides that equally among the cluster's other hosts, whose number it rounds up to a power of two.
A sending agent lends within that quota, and busy connections go before idle ones. So a port keeps its capacity however many connections start at once. One host has this many head starts towards another, at an MTU of 1,500:

| port | 2 hosts | 20 hosts | 2,000 hosts |
| --- | --- | --- | --- |
| 100 Mbps | 40 | 1 | 0 |
| 1 Gbps | 404 | 12 | 0 |
| 25 Gbps | 10,000 | 316 | 4 |

A connection without one waits for its grant, as a stream does. TCP takes the segment that was held for congestion, so such a connection is also slower: a single one reached 2 to 2.6 Gbps of a port of 10, and eight reached 7.2 to 9.9.
That can be less than its tenant's share (T152 in the README). With `net.ipv4.tcp_wmem = 4096 4194304 4194304` on the sending host, one reached 9.7.

The gates keep room for grants that TCP has not used yet, too. So many idle connections cost a full port up to about a quarter of its throughput, and many starved ones more.
Grants that are about to leave with TCP's timer have their room even in front of the slice. Those of a stalled connection never take the slice's.
The promise leaves out credit that a stalled sender already held. That covers a machine that stalls, or a network that heals, and then releases several connections' grants together, each up to 3 ms of the port or 64 KB.

### Progress

The gates probe a starved coflow as they do any other, and a connection's probe is the least that TCP can use: a segment in whole units of its window, which is 2 KB at an MTU of 1,500 and a window scale of 10.
If a segment is larger, the probe is for a part of one, which leaves with TCP's timer 200 ms later. If that timer is too long, as after a handshake during a cut, the agent has a whole segment granted.
Those probes go behind the slice, except for a fifth of the bytes while both wait. Tenants and coflows take turns, so one tenant's crowd costs no other its share or its progress. The exception is a very wide slice with jumbo frames (T155 in the README).
A port must be able to carry them: 500 starved coflows take a quarter of 80 Mbps. With over about 35 for each Mbps, each moves less than once a second (T91 in the README).

After a loss or a cut in the network, the agent undoes TCP's back-off, so a connection resumes within a second of the repair.
It does that with an ICMP error that only the local TCP sees. A socket with `IP_RECVERR` would report that error to its program, so it is left to its own back-off.

One connection of a starved coflow can wait for 10 s while the others move. The kernel answers TCP's probes meanwhile, so neither keep-alives nor a `TCP_USER_TIMEOUT` of 2 s ended a connection in trials.
Bytes that wait are unsent, so a program that closes with `SO_LINGER` at zero discards them, as it would behind a slow reader.

### Completion

**A coflow completes only once its programs have read their last bytes** from their sockets. A TCP ACK is not enough. This also holds across restarts of both agents.

- **A connection that ends with bytes unsent or unread fails its coflow,** once that is sealed. The reason names the connection and the bytes. A reset after the last read loses nothing.
- So does a write to a peer that has closed its socket. So the coflow of a client that has closed waits until its server has closed too, as with a tunnel. Bytes that arrived before the claim must be read too.
- So does a connection whose fate nobody can tell: either host has rebooted or had its programs removed before the client's agent saw it end well, or the server's agent stays away for a minute after the claim's end.
- A job that has retried such connections, or does not want their last bytes, says so in its [seal](../../docs/tunnels.md) with `accept_broken`. A release does not say that.
- A program that neither reads its last bytes nor closes its socket keeps the coflow active, until `abandon_after`.

The evidence comes from three of TCP's tracepoints, which tell when a connection ends, what its program reads afterwards, and when it closes the socket. They run for every TCP socket of the host, also while no agent does.

### Counts

A coflow's count is of the bytes that TCP has sent, by their sequence numbers, which both agents read at least every 10 ms. Each is counted once, whichever agents restart.

Bytes that move at the floor are counted by their sender's agent, or when that is back. So if its host reboots before then, the count lacks them. If both hosts reboot together, it may lack their last 10 ms.

### While an agent is down

The kernel keeps the programs, so a restart is as quick as any agent's. Only the first start after a boot or an upgrade loads them, which takes about 0.1 s of a core.

From 100 ms on, the kernel lets that host's connections share two thirds of the slice equally, idle ones included, in each direction. Where that is under a segment in 200 ms for each, they draw lots. A slice over 25% counts as 25%.
The agent at each connection's other end passes those bytes through its own gates first, so its ports keep their capacity. It notices a dead agent when their links break, and a paused one by bytes that arrive unannounced.
The first 200 ms of the floor can arrive before that. Towards an agent that is paused with its links up, a connection waits for 2.5 s, and then gets the floor.

**A claimed connection never runs free in silence.** If the other host gives it up, or it gets 16 MB ahead of its grants, the log says so and `in_place_escapes_total` rises.

## Connections that nobody claims

On the ports that the operator lists, every connection between two hosts of the cluster is scheduled, with no change to any program. That covers a shuffle service, HDFS, or Spark without its plugin.

```toml
[in_place]
interfaces = ["eth0"]
unclaimed_ports = ["7337", "9866"]
default_tenant = "other"
users = { etl = "etl", 1207 = "ads" }
```

A connection belongs to the tenant of the Unix user who opened it, in both directions. `users` takes numbers, and names that are in `/etc/passwd`. Any other user's belong to `default_tenant`. While no such tenant exists, they are still scheduled, but have next to no share, and the log says so.

The kernel catches the connection in its handshake. Whenever it has no claim, its agent puts it into that tenant's [standing coflow](../../docs/api.md#standing-tickets), which needs no commit and no coordinator.
Those bytes go after all registered coflows, apart from the tenant's share of the slice, and such connections share what is left equally. So leaving the plugin out, releasing a claim or being refused admission gains nothing.

**Short messages need not wait for a turn.** The head start of such a connection can cover a message of up to 64 KB, as far as [the quota](../../docs/in-place.md#port-capacity) allows. A connection can owe one such message.
A tenant can owe 2 ms of a port on each host, or 256 KB if that is more.
With a head start, a message of up to 4 KB leaves at once. A longer one waits for its own agent to wake. A connection's first exchange waits for both agents, which takes about a millisecond.

A tenant that owes its limit waits for its share, whether its connections are old or new. Reconnecting still gains a little. On a full port of 80 Mbps, short connections got 8 to 9% where long ones got 7 to 8% (emulated).

- While its own agent is down, a new connection gets 4 KB at once and then the floor, which shrinks with each connection opened since. The other host's gates do not count it until the agent is back.
- If the other host's agent does not answer within 100 ms, it runs at the floor.
- If that host does not schedule in place, or does not have the connection, it runs unscheduled, and is logged and counted.
- A tenant's connections beyond its 8,192 on a host are reset. A socket that ignores the reset is destroyed, which needs `CONFIG_INET_DIAG_DESTROY`. Beyond about 32,000 on a host, new ones run unscheduled. The log says so, and `in_place_escapes_total` counts them.
- Connections that were open before the port was listed, that lead out of the cluster or come into it, or that use an address which is not their host's agent's, are left alone.
  So are those to the ports on which agents and coordinators listen, even if these are listed.

## Pools

A program that reuses its connections, as Spark does, keeps them in a pool. A pooled connection outlives its coflow: the
program moves it to the next, and keeps its authentication and its warm buffers. It costs the agent one socket.

`POST /v1/pool` with the header `Upgrade: shufflefair-pool` is answered with status 101. From then on each line that the
program writes is a command, and each line that it reads is an event. The program numbers its connections from 1.

| command | effect |
| --- | --- |
| `{"op":"open","id":1,"ticket":"…","host":"h1","port":7337}` | once the server has accepted, the event `listening` gives a local port that takes this user's one connection. A second that the kernel has let in counts as broken. So does an `open` that ends with no client, if its server [is known to have written](../measurements/changes-and-issues-of-release-0.2.0.md#known-issues) (K133), or reset the exit's dial |
| `{"op":"move","id":1,"ticket":"…"}` | the bytes that follow belong to that coflow. There is no answer to wait for, and none is lost or reordered if some are under way |
| `{"op":"park","id":1}` | the bytes that follow belong to no coflow, and wait until it is moved |
| `{"op":"close","id":1}` | it is reset, once the bytes that are under way have been read, or else after 1 s. If its client has nothing left to read, each other connection of the tenant that is closing on this host adds 5 ms, up to 10 s |
| `{"op":"claim","id":2,"ticket":"…","local":"…","remote":"…"}` | does what [`/v1/claim`](../../docs/in-place.md) does, without a request for each. The `id` identifies only this command, whose answer is `claimed` or `broken`. Claims outlive the pool |

**Bytes belong to the coflow under which they were written,** and that coflow completes only once they have been read, however often the connection has been moved since.

- For the client's bytes, give `move` and `park` the field `"written": N`, the number of bytes written to the connection since it was opened. Send the order, with `TCP_NODELAY`, before writing any later byte.
  An offset that has been passed already makes the order apply at once. Without the field, the agent asks the kernel when it reads the order. No earlier byte is then left behind, but the next few may count for the earlier coflow.
- The server's bytes belong to a coflow if it wrote them before the client's last byte of that coflow, and the order, had reached it. So read the answer before you park.

**A move that was sent before the seal counts,** even if the agent reads it late, or dies first. The tenant's seals wait for the pool's orders, so an owner must read its events.
A connection can be moved only to a coflow of a tenant for which the agent has answered an `open` in that pool. Otherwise it breaks as `stale`, and that coflow has lost a connection.
To find such a move, the agent must be able to see every order. So it closes a pool whose orders overflow the agent's socket, which holds 3 MB or more, for 2 s, and other tenants' seals wait only until it has looked through them.
It looks through at most 10 MB of one tenant's orders at once. A flood beyond that, or a crash that destroys the order, [can hide such a move](../measurements/changes-and-issues-of-release-0.2.0.md#known-issues) (T130).

`open` and `move` may give `patience_ms`, which says how long the far agent may take to answer, up to 10 s. Every connection ends
with one event `broken`, which has its `id` and one of the errors above. A pooled connection differs from other tunnels:

- It has no half-close. When either program closes, the other is reset, once it has read what was written before. A client first has 200 to 400 ms to be parked, and what it writes meanwhile fails its coflow. A parked one is reset within about a second, as `stale`, unless bytes of its server wait for the next `move`.
- It breaks once the far agent cannot be dialled and its client has neither read, written nor parked for 1 s, since its owner can open another. That fails its coflow, so park at once.
  If its client has bytes left to read, or has parked it with bytes under way, it waits as other tunnels do.
  If it has been moved with bytes under way, its client is reset after 5 s. What it had sent for earlier coflows still waits as in other tunnels, and they can complete.
- It is reset when its coflow is cancelled or fails, and also when an earlier one does whose bytes have yet to reach a program's socket. Its later coflows then lose it.
- It is reset when the pool's own connection closes, as by `close`, when its agent is told that its host has left the cluster, and after 5 minutes of being parked. If it is parked, and the entrance's agent dies or the link between the agents is down, its server is reset once the hosts have a link again, or after those 5 minutes.
- At the tenant's limit, the connection that has been parked longest is reset to make room. **Park every idle connection.** Then the
  limit can slow a job, but cannot deadlock it.

### Limits of the guarantees

- The agent cannot see whether a program reads if it is in another network namespace, as in a container, or if it is a client of Multipath TCP. Nor can it without Linux's netlink sockets, so never on macOS.
  Such a connection works as usual, but ends as `unconfirmed`, which fails its coflow unless the seal accepts broken connections. The coflow's guaranteed bytes may also go to a connection that nobody reads.
  Servers that listen for Multipath TCP, as Go's do, are seen as usual. So are containers that use the host's network.
- A proxy in front of a server, such as Docker's for a published port, counts as the program that reads.
- A program that has closed is judged by its socket's remnant. A host that has reached `net.ipv4.tcp_max_tw_buckets` keeps none, and its connections can then end as `unconfirmed`. Raise that limit where thousands close each minute.
- A program that resets its connection just after reading the last byte may be taken for one that had not read it.
- A port with more unfinished handshakes than `net.core.somaxconn` answers with SYN cookies, which on some kernels can [swallow a connection's first bytes](../bugs/tunnels/a-syn-cookie-could-swallow-first-bytes.md). Such a connection is refused, and counts as broken. So then is one whose client asks for segments of under 1,460 bytes, or has so small a receive buffer that its segments are cut to that, as with an `SO_RCVBUF` of 1,024.
- Linux aborts a closed socket that can send nothing for about six minutes, so the agent's socket takes in what such a socket holds: at once for a tenant's first 32 MiB, and then a little every two minutes. Beyond 256 MiB for a tenant's outgoing connections on a host, or its incoming ones, it takes no more, and they can break. Without `CAP_NET_ADMIN` it can take only about half of what `net.ipv4.tcp_rmem` allows, and a longer rest can still break its connection.
  A socket with `TCP_USER_TIMEOUT` is aborted after that time instead, as on plain TCP. If that is under two minutes, a closed one is safe only within the first 32 MiB (T252).
- The kernel keeps nothing of a handshake that it has answered with a SYN cookie, or that has been reset. An agent with [its two capabilities](../../docs/tunnels.md#for-the-operator) counts the owner's by itself, and one that never ends counts as broken, even if its client wrote nothing.
  Without them, or if the agent is killed, such a client counts as one that never connected (T190). So it can at a port of IPv6, if its connection or another has an extension header.

## Measuring Spark

```sh
make spark-demo    # about 10 minutes on 32 cores; needs Java, Maven, pip, and root or user namespaces
```

It fetches Spark with pip, and runs `shufflefair bench spark`: 6 workers and a host for the drivers, each in a network
namespace on a link that the kernel shapes both ways (10 ms of queue, CUBIC). One tenant sorts, with two executors on each
worker. Another, with one, starts a query every 3 seconds. Stock and scheduled applications take turns, in fresh JVMs.
Shuffles are not compressed, the agents are told 97% of what the links carry, and the queues' thresholds are scaled to the
link. A run fails if any fetched byte was not tunnelled.

| flag | what it changes |
| --- | --- |
| `--in-place` | Spark's own connections are scheduled, and no tunnel is used |
| `--only TENANT` | only that tenant has the plugin. With `--in-place`, the other's ports are in `unclaimed_ports` |
| `--idle` | it times a tiny query, three joins and the sort, with nothing beside them |
| `--secured`, `--unshaped` | Spark's authentication and encryption; links as fast as the machine |

[Performance](../../docs/performance.md#spark) has the results, all of which are in place. Tunnels have not been compared with stock Spark on a quiet machine in this release.

- **When the network is the bottleneck,** short queries take about as long beside the sort as they do alone, and the sort takes about as long as with stock Spark.
- **A tenant that has the plugin does not suffer from one that lacks it,** if the other's ports are in `unclaimed_ports`. The tenant without the plugin then ranks last, and its short queries are slower than before.
- **On an idle network the plugin has nothing to gain, and costs some time in each stage.** A query of 200 ms on 16 executors took 15% longer. For jobs of about a second, the difference was lost in the noise.
