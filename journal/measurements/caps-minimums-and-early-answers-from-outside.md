# Caps, minimums and early answers, checked from outside

2027-01-10

A second reader, who wrote none of the code, recorded what clients sent and got back while nodes failed under load. It found no wrong byte, ending, registration or count.
A cap and a minimum both missed their rates, and a cap lowered other tenants' floor. One run failed because an agent started slowly, and one broke `progress`.

## What ran

All runs had eight hosts with connections in place, fresh seeds, and eight cores that other tests also used. Applications waited for a core for 13% to 32% of each run of the audit, and [the audit](../../test/audit/README.md) trusts stalls only below 2%.

Some runs used a copy of the audit with these additions, which is not in the repository:

- a tenant with a cap of 12%, and one with a minimum of 30%, each on streams and in place;
- a program on each host that keeps its connections, claims them in a pool for one coflow after another, and checks each byte and final count;
- `apply` and `export` in a loop;
- a script in which agents stay dead for 6 s, and one of three coordinators stays dead while the others crash in turn.

| commit | seed | harness and faults | coflows | result |
| --- | --- | --- | ---: | --- |
| `f4e7267a` | 91112 | the copy; 56 random faults, but no reboot | 6,154 | The nine promises held. OU5, OU6. |
| `f4e7267a` | 91120 | the copy; the script | 6,673 | No violation, but **void for `floor`**: the check missed its planted defect, since no stream moves beside a dead agent. OU5, OU6, OU7. |
| `f4e7267a` | 91127 | the audit; 69 faults, five coordinators | 11,004 | **Failed** `exactly_once` twice: OU8. |
| `73df8f71` | 91130 | the copy | 0 | It did not start: the copy wrote a bad policy file. |
| `73df8f71` | 91138 | the audit; 66 faults | 12,077 | Passed. |
| `73df8f71` | 91141 | `bench run` | 0 | It did not start: it refuses `restart-agent` in place. |
| `73df8f71` | 91130 | the copy; the script, with no cap | 6,926 | No violation, and void for `floor` as before. The minimum held. |
| `73df8f71` | 91141 | `bench run` of `crowded` with `--fetch`; four faults | 697 | **Broke** `progress` 20 times: OU9. |

## What the documents promise of the new work

| promise | verdict | evidence |
| --- | --- | --- |
| Bytes belong to the claim under which they were written, also if a pool answers it early. | held | All 10,985 coflows that finished their fetches had exact counts, with 16,946 claims of a kept connection. `usage` was compared in the first run only, and was exact. |
| A killed leader is replaced at once. | held | A registration was answered 32 to 255 ms after each of six kills. |
| Two of three coordinators survive each other's crashes once the third has been dead for 30 s. | held | Twelve crashes, with own, empty and old disks, cost 0.2 to 1.1 s each. No answer went back, also when the stale third returned beside a wiped and a paused member. |
| A dead agent's busy connections get a fifth of the port each, and half in all. | **broken** beside a cap (OU7) | With no cap, each flow got 19.3% to 19.6% of the port, and 20.0% in its best second. With both its agents dead it got 10%. No port had enough flows to reach half. |
| A cap holds within 5% over any second. | **broken** (OU5) | Up to 1.96 times the cap. Some seconds with no agent down were also over 5%, by the times of reads. Late readers may explain those. |
| A minimum holds over 60 s. | **broken** for a stream (OU6) | The stream got 0.81 and 0.85 of its due, and the connection in place 1.00 and 0.99. Time with no leader counts in full here, although a minimum may shrink then. |
| `apply` makes all of its changes or none. `diff` changes nothing, and `export` prints what `apply` takes. | held | 238 exports under faults matched the last `apply`. Refused files changed nothing. |
| A policy file is read as it was meant, or refused with the cause. | held | Of 25 ways to save one file, none was misread, and six were refused. One message shows a no-break space as `Â`. |

## Breaches

**OU5.** While a peer's agent was down, a healthy host sent the capped tenant's bytes at 23.7% of its port. [The floor comes on top of the cap](../decisions/a-dead-agent-is-an-expired-lease.md#what-a-cap-misses-ou5).

**OU6.** The stream left a port that another tenant flooded with small coflows. While it had a leader, it got 22.5% and 25.6% of the port, and not 30%. In the run with no cap, applications waited for a core for 13% of the time and not 30%, and the stream got 1.02 of its due. So crowded cores are the likely cause, but both things changed.
It was later staged in the simulator, with a sender's agent that stands still for 21 ms in every 70. A minimum of 30% then gave 28.5% on streams and 27.9% in place. The receiver took that host for faulty in 194 of 199 reviews, and accrued no minimum for faulty peers, so it matched none of the sender's reservations.
A port now pays the minimum to faulty peers if the tenant has no others there, which gives 30.6% and 30.5%. Paying both kinds at once could take twice the minimum, for which no port has room. The real run was not repeated, and its writer may have lacked a core too. The test is `TestAMinimumIsKeptFromAHostThatLacksCores`.

**OU7.** With a dead agent, all tenants together got 11% of the port, also where the capped tenant had only an occasional small flow. `Kernel.Floor` bounds the whole floor by the lowest cap, [on purpose](../decisions/a-dead-agent-is-an-expired-lease.md), but the manual did not say so. It has since been [mended](../decisions/caps-at-the-floor.md).

**OU8.** Two requests for a tunnel were refused by the kernel, because a wiped agent took 1.2 s from its launch to listen. The audit excuses 1 s. No byte had been written, and both retries arrived.
The other 36 starts that we timed took 0.13 to 0.71 s. The load average was 70 on 32 cores, and we did not trace where the time went.
The agent opened its API's port last, after the kernel had verified its programs. It now opens it first, so callers wait and are not refused, as they do where systemd holds the port. The start itself is no faster. The test is `TestAnAgentTakesCallersBeforeItHasStarted`.

**OU9.** Coflows went without a byte for up to 1.35 s, with up to 314 at once on ports of 100 Mbps. The ten that the report lists all name a flow of the host whose agent had been dead from 6.0 to 9.4 s. Nine fell in the outage of all coordinators from 13.0 to 17.8 s.
The cores were 97% busy in the busiest second. It looks like T91 or T345, but it is not traced, was not compared with older code, and has no test.

```sh
shufflefair workload crowded --hosts 8 --length 20s --seed 91141 > w.jsonl
shufflefair bench run w.jsonl --scale 250 --links 1 --headroom 0.03 --transports in-place --fetch --seed 91141 \
    --faults kill-leader@3s+2s,kill-agent@6s+3s,kill-coordinators@13s+4s,kill-agent@15s+1s
```

## Not checked

Weights beyond the slice, departments, urgency, racks, pods, `encrypt_payload`, the off switch beside a dead agent, the audit's stories, the engines, upgrades, and all commits after `73df8f71`.
