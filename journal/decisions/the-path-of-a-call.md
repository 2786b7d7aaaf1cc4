# The path of a call: where a millisecond goes

2027-01-04, with additions on 2027-01-05

Status: current

A 10 MB shuffle needs 3.2 ms on the wire, and pays twice more: for its registration, and for the last acknowledgement to
become a durable ending and an answer. The seal overlaps the transfer.

Figures are from real processes on one 32-core virtual machine that was shared and overloaded throughout (load average
25 to 65), with three coordinators on loopback. Medians varied by up to a third, and tails by far more. To repeat them:

    go test ./internal/coordinator -run '^$' -bench Path -benchtime 1000x
    go test ./internal/coordinator -run '^$' -bench Burst -benchtime 50000x

`BenchmarkPath` times lone calls that each do one thing more than the last. Medians in µs, from three runs:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| a write and an fsync, for comparison | 333 | 263 | 241 |
| a call that only reads memory | 411 | 348 | 382 |
| a call, and a round trip to a follower | 693 | 613 | 708 |
| a call, and a commit | 1,103 | 1,012 | 1,188 |
| **a registration**: a call, a commit and a ticket | 1,141 | 1,076 | 1,452 |
| **a completion**: from the receiver's confirmation until `Wait` returns | 1,071 | 1,105 | 1,309 |

With the differences and CPU profiles, a registration's 1,150 µs divide about so:

| µs | where | how I know |
| --- | --- | --- |
| 135 | loopback both ways, waking a sleeping process at each end | a bare TCP echo with one goroutine hand-off at each end |
| 75 | the client: Connect, protobuf, routing | profile |
| 95 | the server: Connect, the token, growing a new goroutine's stack | profile |
| 75 | TLS, framing, the two writers' wake-ups | what is left of the 380 |
| 310 | the round trip to a follower, through Raft's goroutines | third row less second |
| 265 | the follower's fsync; the leader's overlaps it | first row |
| 145 | hand-offs to and from the logs' writers and the state machine | what is left of the commit |
| 50 | signing the ticket | profile |
| 3 | the registry itself | `BenchmarkLife`: 7.7 µs for three commands |

A completion has the same commit, and trades the request and the ticket for two hops from the receiver through its agent.
In a whole run (`bench run`, `peak`, 20 hosts, scale 250, machine 60% busy) both were slower: registration 1.95 ms at the
median and 5.9 at p99, completion 1.58 and 6.5. I put that down to colder caches and waiting for a core, but did not show it.

## HTTP/2 was the largest part that could go

The first client used Connect over HTTP/2. An empty call took 510 µs where the bare echo took 135. With `GOMAXPROCS=1` it
took 260, which gave the cause away: Go's HTTP/2 writes headers and body apart and passes each through several goroutines,
and on this machine each hand-off wakes a sleeping thread.

| transport | an empty call, median | 10,000 registrations a second from one client: median / p99, ms |
| --- | --- | --- |
| HTTP/2 | 494, 579, 514 | 96 / 183, 12 / 37, 272 / 550, 45 / 193, 132 / 375 |
| HTTP/1.1, a pool of connections | 494, 470 | 983 / 3,151 |
| one frame each way (`internal/net/rpc`) | 367 (at the same time as the 514), 411, 348, 382 | 2.2 / 12, 3.3 / 91, 2.0 / 9.2, 4.5 / 91, 6.9 / 44, 1.9 / 24 |

The last three bursts of the first and third rows alternated, at a load average near 60.

I had guessed that HTTP/1.1 would be much quicker, having no multiplexer. It was not, and in a burst it needs a connection
and a TLS handshake for each call in progress. It would also need one for each waiting coflow, all at once after a failover.

A second RPC system would have meant a second copy of authentication, limits and forwarding. So `shuttle` is only a
transport: it carries a whole HTTP request as one frame, chosen in the TLS handshake on the API's port, and calls the same
handler that curl reaches. I hoped for 200 µs and got 370, since Connect's own work remains. The real gain was in the burst,
where frames that pile up share a write. The target of p99 ≤ 25 ms was met in three of those six runs. Three later ones of
10 s, at a load average near 30, gave 1.5 / 5.5, 1.5 / 8.4 and 3.8 / 33.

Its first version pinged only after a silence, so a client that was only receiving answers was dropped as idle after 30 s.
A test in virtual time found that.

## A second pass: fewer steps, and the same trips

The crowd of [10,000 agents](a-crowd-of-calls.md) made us take the three common calls past Connect at both ends, with the same bytes
on the wire. A job had also made three calls, the third only when the second was answered. A seal can now go on to wait, which
saves its host two packets, and keeps a slow answer to the seal from delaying the news of the end.

Emulated, on an otherwise idle machine of 32 cores, 1106302 and 891bd8c in turn; medians in ms. Other work landed between them too.

| | before | after |
| --- | --- | --- |
| `BenchmarkPath`: a registration | 1.11, 1.09, 1.33 | 1.10, 1.03, 0.98 |
| a completion | 1.20, 1.13, 1.22 | 1.28, 1.29, 1.17 |
| `bench link`: a registration | 1.70, 1.87, 2.01 | 1.63, 1.65, 1.57 |
| a completion | 1.47, 1.64, 1.74 | 1.50, 1.48, 1.37 |
| `bench run`, 8 s of `peak` on 100 hosts: a registration | 1.96, 1.74, 1.90 | 1.61, 1.73, 1.56 |
| its p99 | 3.83, 3.33, 3.86 | 3.13, 3.65, 3.14 |
| a completion | 1.76, 1.61, 1.79 | 1.51, 1.66, 1.50 |
| its p99 | 3.69, 3.30, 3.76 | 3.42, 3.03, 3.45 |

I had expected a third, and got about a seventh in a whole run and next to nothing for a lone call. Marks of time in a throwaway build show
why. These are medians in µs of 587 registrations in such a run, on a machine that was full:

| the job to the leader | to the log's sender | to a follower | its disk | back | applied | the writer wakes | the ticket | to the job |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 154 | 83 | 125 | 428 | 101 | 47 | 31 | 54 | 181 |

Four packets, each of which wakes a sleeping virtual processor, and one sync are four fifths of it. Handing work from one goroutine
to another costs little once a second thread is awake, so the hand-overs that remain are not worth removing. To go much further,
a trip has to go. These were weighed, and not built:

- **Starting flows on a provisional ticket**, while the registration commits, would save most. But an ID would then be in use that
  a new leader might give to another coflow, or a registration that it might refuse would already have moved bytes.
- **Sending the last acknowledgement to every member**, each of which would save it and tell the job, takes one round trip for
  two. It needs a second protocol beside Raft to settle a race with a cancel.
- **A follower that answers the job** saves one packet's flight, but only if the leader syncs before it sends, which costs as much.
- **Several rounds in flight to a follower** would spare an entry the wait for the last round, a median of 220 µs at 2,000 hosts. On one machine
  it would wait for the follower's disk instead. Across a network of 1 ms we estimate a gain of 0.4 ms, for three times the packets.

## What did not help, and what I would not do

- A lazier garbage collector (`GOGC=1600`) or `GOMAXPROCS=4`, run side by side with the default: medians of 1,284 and
  1,270 µs against 1,262, and the same tails. In the burst, `GOGC=400` gave p99 of 4.8 and 7.9 ms against 91 and 9.2, which
  this machine's noise could explain. Left as it is.
- `O_DIRECT`, with or without `O_DSYNC`, for syncs that come milliseconds apart: medians of 226 to 259 µs against 237 and 267.
- Answering `complete` before the ending is durable would save 700 µs. But a cancel can race with it, and the agents that
  hold the acknowledgements can die with the leader, so a new leader could decide otherwise.

## What keeps it short

Nothing on either path waits for a timer. The goroutine that takes in the last acknowledgement starts the proposal, and
applying the ending wakes the waiter. The registry never calls the planner: it leaves news in an inbox, which whoever next
takes the planner empties first. So a registration never waits for a plan, and yet a coflow is always admitted before any
report that mentions it. An ending does wait for the planner's lock, and so for at most one plan.
