# A punctual leader is given up sooner

2027-01-08

Status: current

[Homes](homes.md) hide a failover from a job that waits for `delivered`. One that waits for `complete` was thought to lose about a second to a paused or cut-off leader.
**That was wrong both ways.** It lost 0.28 s, nearly all of it [the election timeout](failover.md). But a coflow of connections lost 3.3 s if any host of the cluster was down, as one always is among thousands.

These are real processes on two shared cores: ms from the fault until a sealed coflow of connections is complete, in three runs of each. The second column shows the timeout's gain by itself.

| the leader is | every host up: before | after | a bystander down: before | after |
| --- | --- | --- | --- | --- |
| paused | 280; 286; 270 | 181; 186; 155 | 3,277; 3,268; 3,259 | 357; 359; 356 |
| cut off | 274; 276; 266 | 172; 157; 168 | 3,265; 3,257; 3,253 | 348; 357; 346 |

```console
go test -run - -bench AfterAFailover -benchtime 1x -count 3 ./internal/agent/homes
```

## The host that is down

A new leader waited up to 3 s to hear every host, since a seal need not name a tunnel's exit. But an entrance that says clean has answered for its exits.
So when every answer is clean, the leader now waits only until no further host has found it for 200 ms. That still catches an entrance which the seal has wrongly left out, if it is connected.

Our first rule took any clean answer, also that of a host which told of no connection. Two tests of restarted entrances refused it. Now some host must have told this leader of a connection, and the benchmark's coflow opens a port, which it did not for the figures from before.
A coflow with a doubt, or with no connection at all, still waits the 3 s. A ticket that is redeemed over 0.5 s late still waits up to 1 s for its count.

## The timeout

| option | result |
| --- | --- |
| A fixed, shorter timeout. | Not built. A CPU quota stops a process for up to 100 ms again and again, and busy cores add to that. |
| Stand as soon as the leader's connection breaks. | Not built. A pause or a cut breaks none. [Built later,](a-restart-delays-nobody.md) for kills. |
| A timeout that follows the mean and variance of the gaps. | Not built. Stalls are rare and long, so neither predicts them. |
| **150 ms once no gap has exceeded 50 ms for 10 s, and otherwise 250.** | Chosen. |

Whenever the short timeout runs out, it takes eight times as long to earn again, up to four hours. A follower cannot tell a dead leader from a stalled one, so that also follows a real failure. A pre-vote still needs a majority to have given up.
No safety rests on the timeout, since reads are confirmed and leases are fenced by their term.

- In virtual time, a stall of 200 ms every 5 s, 11 s, 2 minutes or hour makes a follower give up 0, 1, 2 or 3 times in two days. With 250 ms it never did, so those are the cost.
- On real processes, 24 spinners joined three coordinators on two cores for 3 s, eight times and 12 s apart. There was no election. Two simulations ran there throughout, so the short timeout may not always have been earned.
