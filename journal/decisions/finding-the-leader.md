# Finding the leader, and what it may say

2027-01-04

Status: current

A failover must cost a registration under a second, and a `Wait` that has been open for minutes must move as quickly. A
killed leader is easy, since its connections break. A paused or cut-off one breaks nothing: it only never answers.

I weighed three designs, and built and measured only the last.

- **A timeout on each attempt** has to be well under a second, and then a slow disk or a burst makes every client repeat its
  calls just when the leader can least afford it. It does nothing for `Wait`, unless that polls.
- **Hedging** to a second member after a short delay has the same fault, and the second member forwards to the same leader.
- **Asking those who know.** The followers learn of a new leader before any client could. The client keeps one
  `WatchLeader` call open to each member. When any of them tells of a later term, it takes back every call that is waiting
  on an older one and sends it again. There is no timeout to tune, and the connection to the next leader is already warm.

A member says whether it itself leads, so the client needs no addresses but those it was given. One that can reach only a
follower stays there, and is forwarded. Otherwise it sends nothing until a member leads, for a reason that showed
[only in a crowd](a-crowd-of-calls.md).

`BenchmarkFailover` times a registration that starts as the leader is lost, and then a seal and the end of a `Wait` that was
opened before. Real processes, three members, a shared machine with a load average of 35 to 100; median and worst, in ms:

| | 10 failovers, over HTTP/2 | 15 failovers, over `shuttle` |
| --- | --- | --- |
| killed | 284, 541 | 304, 337 |
| paused | 266, 319 | 312, 333 |
| cut off | 272, 682 | 308, 402 |

The three cost the same, which says that the time is the election's. What remains slow is a broken path between one client
and a healthy leader: no term changes, and pings take up to 4 s to notice.

Retrying for as long as the context allows had a trap. Anything that looks like a broken connection is repeated for ever,
and an oversized request sent through a follower looked just like that, as did a name that is not UTF-8. A test that hung for
a minute found the first. The client and the follower now both refuse such requests themselves.

## Forwarding

Followers forward at the level of HTTP, so gRPC, JSON and any page that is mounted later all work with no code of their own.
They do it over the members' port, told apart from Raft in the TLS handshake. With the API's port, every member would have
needed every other's API address, also of one that joined after it had started.

## Which service count to show

The planner's count is the fresher, and showing it would be within the promise as long as checkpoints keep up. But then a
slow disk could break the promise, and every look-up would wait for the planner's lock. Look-ups show the durable count
instead. It trails by about half a second, and cannot roll back at all. In an emulated run with the leader killed
(`greedy`, 20 hosts, scale 250), the audit's worst rollback against the bytes delivered was 0.14 s.

## JSON that says too little

Connect drops JSON fields that it does not know. Here that is dangerous: a seal with `"flows": 16` in place of
`"firstFlows": 16` would name no flows, and the coflow would be complete at once. Unknown fields are now an error.
