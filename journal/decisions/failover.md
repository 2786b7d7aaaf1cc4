# Failover in 0.3 s, with a timeout of 0.25 s

2027-01-04, with additions on 2027-01-05

Status: current

*"The library" here is hashicorp/raft, which has since been [replaced](the-raft-library.md).*

A new leader is due within 1 s, and a busy machine must not cause elections. The timeout sets both: a leader steps down, and
followers stand, after that much silence. Earlier experiments with the library as it is gave 408 ms, and 568 at worst, for a
timeout of 200 ms, because it looks at the silence only once in one to two timeouts. A split vote adds up to two more, which
would already reach the limit.

We kept a long timeout, 250 ms, and removed the waiting around it:

- The library also looks whenever its timeout is lowered, so we lower it by a nanosecond at the right moment. Members take
  turns 25 ms apart, by name.
- The first to notice is refused, since the others still believe in the leader. It would sit out a whole election timeout,
  though it may have the only log that can win. So its pre-vote is repeated every 20 ms.
- That made split votes likelier than we guessed: the first member's repeat crosses the second's first try, and each
  encourages the other. Between equal logs the earlier name now goes first, for a short while.

`go test -run - -bench Failover -benchtime 30x ./internal/ops/cli` times a registration through the real client, begun as the
leader fails. Real processes, three members, a shared machine at a load of 25 to 35 on 32 cores; median / worst in ms:

| the leader is | without the tie-break (20 faults each) | with it (30 each) |
| --- | --- | --- |
| killed | 270 / 306 | 296 / 317 |
| paused | 280 / 702 | 298 / 319 |
| cut off | 282 / 628 | 297 / 322 |
| not heard | 279 / 609 | 296 / 560 |
| deaf | 304 / 342 | 328 / 396 |
| terms beyond one for each fault | 3 in 100 | 0 in 150 |

The tie-break costs 20 ms at the median and removes the split votes. We did not find the cause of the one 560 ms.

Three coordinators that shared 2 cores with 24 spinning processes for a minute held no election.

## Slow disks

A vote must be on disk before it leaves. With 400 ms for each write, five members went through 35 terms in 30 s and kept no
leader (virtual time): each voter's timer ran out while its vote was being written, and it began the next election. Doubling
the election timeout after each failure was not enough. Now a member that is writing a vote, or has just cast one, neither
stands nor encourages another, and the same test elects.
