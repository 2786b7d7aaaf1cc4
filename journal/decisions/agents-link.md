# The link between agents and coordinators

2027-01-04, with additions on 2027-01-05

Status: current. Beyond 3,000 hosts an agent [connects to only a majority](twenty-thousand-hosts.md).

## Who leads

An agent holds a connection to every member and is told, on each, whether that member leads and in which term. It
follows the highest claim that it has ever heard, and nothing lower even when that claim's connection is gone. Following
the highest *live* claim would let a paused old leader win agents back whenever the new one's connection blinked.
No timeout is involved in a failover: the new leader's claim is the signal.

Timeouts are needed for two other things, and both are left to the kernel. A member that lost power never closes its
connections and may lead a second after it is back, so agents probe idle connections once a second. And TCP doubles its
retries without limit, so a path that was cut for 10 s could stay silent for 10 more after healing; `TCP_USER_TIMEOUT`
breaks it after 4 s and the agent dials afresh. Pings of our own would have cost each follower 10,000 writes a second.

## The directory

Every agent needs every host's name and address: about 400 KB at 10,000 hosts, so 4 GB if a new leader sent it to all.
Version numbers would have to mean the same on every member and across a restore. Instead the directory is cut into
pages of 32 hosts, an agent names the digests of the pages that it holds, and the leader sends those that differ. A
failover sends nothing, a change sends one page, and a copy that an agent saved a year ago is brought up to date by the
same rule. The price is a greeting of 3 KB from each agent at 10,000 hosts.

## A goroutine for each agent was five times too dear

The first server was the usual one: a reader and a writer for each connection, and a channel to the planner. With 2,000
agents on TLS and a planner that did nothing (real sockets on loopback, machine nearly idle, one run of 5 s each):

| reports in, leases out, a second | goroutines | one poller for many agents |
| --- | --- | --- |
| 59,000, none | 3.31 cores, p99 2.1 ms | 0.57 cores, p99 0.6 ms |
| 59,000, 57,000 | 3.99 cores, p99 2.7 ms | 1.10 cores, p99 1.2 ms |
| 194,000, 89,000 | not run | 1.84 cores, p99 6.0 ms |

A third of the profile was `futex`: reports come one at a time, and each woke several threads. Now a shard of 512 hosts
has one reader on its own epoll and one writer. Three things made that work under `crypto/tls`:

- It treats a timeout from the connection as temporary, even inside a record, so a socket that never blocks can say
  "nothing more" that way. Writes cannot be resumed, so the socket takes all and keeps what the kernel has no room for.
- The descriptor is duplicated and the original closed. Left in the runtime's poller, it wakes a thread for every
  message although no goroutine waits on it.
- A reader that is woken over 4,000 times a second slows to one round each 250 µs, as a network card does. Below that
  rate no report waits, so the acknowledgement that completes a small shuffle is not delayed in a quiet cluster.

Of what is left, most is the kernel's: 7 to 9 µs for each write, which on loopback includes the receiver's side of TCP.

## Only the newest lease waits, but not at once

A lease that is dropped costs a full report, since its news is told once. Had only one lease been allowed to wait, a
writer that was 5 ms late would have caused full reports from all its agents, just when the leader could least afford
them. So eight may wait before they make way. This was reasoned and not measured.

## Encoding

Each message has one function that lists its fields, and it serves for both writing and reading, so the two cannot
disagree; a test sets every field by reflection and fails when one is missing from the list. The bytes are protobuf's,
so unknown fields are skipped. The three long lists were too slow that way, at 3 million items a second, and became rows
of varints behind a mask of the columns that are present. With 40 items (machine shared, so compare loosely):

| | tagged fields | rows |
| --- | --- | --- |
| decode a report | 8.3 µs, 1,046 bytes | 1.5 µs, 649 bytes |
| encode a lease | 1.9 µs, 808 bytes | 1.4 µs, 553 bytes |

`go test ./internal/net/wire -run none -bench ControlMessages` gives the right-hand column. Neither allocates.

## When the network is the leader's limit

The leader slows reports when its planner falls behind. Before renting a thousand machines we measured what one of them can take in: a plain echo server on
two cores managed 66,000 packets a second, with a median round trip that rose from 1.2 to 10 ms on the way (real, 646 connections). A thousand hosts at `peak` would
exchange about 57,000 messages a second with their leader, and 90,000 in the burst, before TCP's own acknowledgements. The planner would have been idle, the queue in
front of the machine, and every registration and Raft heartbeat in that queue.

An agent can see such a queue, since its answers come late. So a change now waits for six times the least of the last three delays, beyond any gap that the leader asked for. Completions do not wait. Under 3 ms
of delay nothing changes, and `sim` gives the same figures to the digit. With every lease 100 ms late it costs up to 2% of mean CCT and 0.2 of small p99 (simulated, `peak`, 100 hosts, three seeds).
For the same reason the economies of a large cluster begin at 800 hosts, where they had begun at 1,500.
