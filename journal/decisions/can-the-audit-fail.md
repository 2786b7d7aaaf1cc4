# Can the audit fail?

2027-01-04, with additions on 2027-01-05

Status: current

## The problem

The first simulated runs kept all nine promises at once, under faults. That is either good news or an audit that looks at
nothing, and the report alone cannot tell which.

## Faults planted in the record

The package's tests write about a hundred small records by hand. Most have one clause of one promise broken, and must be told
of in the right words. The rest come as near as they can without breaking it, such as a port at 105% exactly or a stall of
999 ms, and must pass. The two calculations that are easy to get subtly wrong, the sliding window and the entitlement, are also
compared with naive versions on random input.

## Faults planted in the system

Hand-written records share their author's idea of what a run looks like. So we also broke the real code, a line at a time, and
ran the simulator on 4 to 20 hosts.

| the break | caught as | by |
| --- | --- | --- |
| the ingress ledger allows 120% | `port_capacity`, worst 1.20 | `peak` |
| the end of a lease is ignored | `floor`, 4.3 times the limit | `peak`, an agent cut off |
| a starving coflow is rescued after 5 s | `progress`, 1.26 s | `greedy` |
| the slice accrues at half its rate | `tenant_share`, 1.6 s short, and 31 s at the floor | the forerunner of `squeeze` only |
| checkpoints are five times rarer | `service_rollback`, 1.5 s | `peak`, three failovers |
| a coflow completes one acknowledgement early | `complete_after_ack`, 202 coflows | `peak` |
| a resumed flow repeats a byte | `exactly_once` | `peak`, broken links |
| a cancel is answered but not applied | `registration_durable` | `peak`, with `--chaos` |
| the queue's limit is shared by all tenants | `no_silent_drop`, 1,041 refusals | a flood of 20,000 coflows in 2 s |

Three of the nine went unnoticed at the first try, each time because the run did not provoke the fault. One failover fell too
soon after a checkpoint. `greedy` never filled the queue. And half a slice passed on three workloads in a row, even one written to
saturate a port: the allowance demoted the flood, and the giant got eight times its due from what was lent.

## What that taught us

A large `checked` is not the same as a hard test. Under `peak` a tenant gets several times its guarantee even on its worst port,
so millions of windows say little about the slice. We wrote a generator that draws tenants, weights, sizes and direction at random,
overfills one host's ports, and leaves a few large coflows nothing but the slice. It is now `shufflefair workload squeeze`.

| simulated, 3 to 8 hosts, before any fix | runs | broke `progress` | broke `tenant_share` |
| --- | --- | --- | --- |
| `peak` and `greedy`, random faults | 60 | 2 (worst 1.17 s) | 0 |
| the new generator; other slices and round trips, long outages, or no fault at all | 60 | 13 (worst 35 s) | 3 (worst 31 s short) |

The bugs are listed in [the guarantees](../measurements/guarantees-and-their-evidence.md#bugs-found).

## Where the audit itself was too kind

- The floor is promised "give or take one bucket". We first allowed 5 ms, the deepest that any gate could have and keep to 105%.
  With a slice of 1% that is more than twice the limit itself. It is now 2 ms, just over the gates' own.
- In the simulator a receiver began to read when the flow reached it, so a flow whose opening was starved for ever would never
  have counted as backlogged. Such a record now says that its receivers were listening all along.
- `service_rollback` first gave its margin as the count that was due over the count that was shown, which is 1.000 in any run where
  a coflow completes. It now gives the seconds that were lost.
- One time-out stood for all, and had to be longer than the ten minutes that an idle job is given, so no run was long enough to show
  a hang. Waiting for a job and waiting for a host are now told apart.

## Where it was unjust

Two of those changes raised false alarms, both in runs where a host dies for good. Receivers that listen all along were expected to be
told that a flow had failed although it had never reached them. And a coflow was expected to fail with its host although its flow there
was 6 ms old, so that no leader could have known; the promise is only that it ends, and the idle time-out sees to that.
