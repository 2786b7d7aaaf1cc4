# Who is at fault?

2027-01-04, with additions on 2027-01-05

Status: current

`tenant_share` leaves the flows of a faulty host, or of a path over 10 ms, out of their neighbours' crowd. A check knows which faults it injected. A gate has to guess, and either mistake
breaks the promise: doubt too little and the healthy are short, doubt too much and the doubted are. [Paying both readings](the-brake.md#slow-or-only-queued) had mended the plain cases.
[The fifth audit](../measurements/black-box-audits.md#the-fifth-audit) and our own reading left four, which we first wrote as tests in virtual time and then as strains of the black-box audit.

Real processes on one shared machine, six hosts of 100 Mbps, 40 s with leases and 40 s at the floor. Seconds of a share short, of 1 allowed; one run each:

| one sender | a fault? | before: slice of 10% | 40% | after: 10% | 40% |
| --- | --- | --- | --- | --- | --- |
| is stopped for 8 ms of every 10 | yes | **6.1** | **13.9** | 0 | 0 |
| is 12 ms away | yes | **6.5** | **12.8** | 0 | 0 |
| is stopped for 20 ms of every 200 | no | 0 | **2.0** | 0 | 0 |
| is stopped for 30 ms of every 800 | yes | **9.3** | **12.3** | 0 | **6.2** |

So we had been wrong to think that only a large slice was affected. The last figure was [mended later](#a-pause-announces-itself).

## One case has no answer

The last two rows differ only in what the check is told, and the faulty host is the healthier. Take two equal tenants on a port at the floor, with a slice of 40%. If A's host is merely noisy,
A is due 0.2 of the port. If it is faulty, B is due 0.4. The floor allows 0.5. No scheduler can pay both, so there one has to choose.

We grade the doubt. A **guest** is probably faulty, and is paid last everywhere. A **suspect** is probably healthy. Both readings of it are paid where the port has room for two slices, and elsewhere it counts as healthy,
since noise is far commoner than a fault that looks like it. [The guarantees](../measurements/guarantees-and-their-evidence.md#what-a-gate-takes-for-a-fault) list the lines.

We thought through three other ways for that corner, and built none:

- **Pay the suspects first, and the others what is left.** A tenant with one healthy flow and nine suspect ones then takes so much that a wholly healthy tenant gets 0.15, and is short on either reading.
- **Spend the floor's last 6% on the second reading.** That might have passed our one run. But pleas and catching up need that room, and a noisy machine would be without it all the time.
- **Judge the room by how much of the slice the suspects really hold.** That would help slices of 23 to 35%, and hardly 40%. Each port would also change its mind as flows come and go.

## A pause announces itself

The strains of those two rows were both made with `SIGSTOP`, so we had asked the agent to tell two things apart that were the same. By the promise's words both were faults. A noisy machine sends no signal,
and a paused process gets `SIGCONT`. The agent now passes that to its core, which admits a fault for a second, however brief the pause was.

The signal reaches the core through a goroutine, after messages that were due may have left, and a starved flow may have nothing more to say for half a second. So the core then sends one message to each peer
with which it has a backlog, unless it was admitting a fault already. The simulator delivers the signal after those first messages too.

**This mends pauses by signal, which is how our fault tests inject them, and nothing else.** A brief stop by a cgroup's freezer, a quota or a hypervisor is still taken for noise, and the corner above still has no answer.
All the timers' rules stay for those. Since four strains that used to test the rules now send a signal, `hogged-host` takes 25 ms of every 100 without one.

`noisy-host` had to become real noise: the agent is tied to one core, where a real-time process spins for 20 ms of every 200. A sleeper on that core saw gaps of 21 ms, 200 ms apart,
and each run has such a witness. Without the right to real-time priority, which usually takes root, these strains are skipped.
To see whether the strain could fail, we broke the agent so that it took every noticed stop for a fault. Real processes on a crowded machine, a slice of 40%, seconds of a share short, one figure a seed:

| | before | with the signal | broken on purpose |
| --- | --- | --- | --- |
| paused for 30 ms of every 800 | **6.7** | 0, 0 | |
| `noisy-host`, by signal | | | 0.45, 0.51, 0 |
| `noisy-host`, by taking its core | | 0, 0 | 0.40, 0.57, 0 |
| the same, with a tenant that has no other host | | 0.03 | **4.0** |

So the new strain is as strict as the old, and to our surprise neither caught that mistake. The likely reason is that each tenant also has flows between quiet hosts, which make up for the rest.
`TestATenantWithOnlyANoisyHost` is the last row.

## Other stops show only through a timer

A host whose flows are all waiting sleeps for up to 100 ms, and a short stop passes unseen. Treating its few timers as samples looked neat, but ten a second cannot tell a tenth from a quarter in time, and
they keep step with any periodic stop. So a host now wakes every 5 ms while it has a backlog, unless a message has woken it. An idle host sleeps as before.

Three rules, for stops in a row, their spacing and one long stop, became one account. Lost time is added to it, running drains it at a fifth of real time, and at 100 ms the host calls itself fitful.
It says so in every message for the second that the promise excuses, and peers believe its last word.
Emulated on 20 hosts of a busy machine, side by side, small p99 was 8.0, 8.5, 6.1 and 2.1 before, and 7.0, 8.0, 5.5 and 2.7 after: any cost is lost in the noise.

**Our first account made guests of healthy hosts.** It counted every stop over 3 ms in full, and passed all our tests, but one run on a crowded machine came within 0.4 s of failing.
So we put a whole cluster on two cores with eight busy loops, and had each agent say how it felt. The healthy ones lost 13 to 19% of their time, and were fitful for 22 to 80% of it. The really faulty host then diluted them.
Stops under 20 ms now count in proportion to their length. With 14 to 21% lost, healthy hosts were fitful for 0 to 10% of the time, and the faulty one still for 90%.

## A queue comes and goes, and a path does not

Lowering the limit on round trips from 14 ms was not free, since a slow host's queue crosses 10 ms all the time, and its neighbours are then paid twice.
Simulated, `peak` on 100 hosts with `--scale 250 --round-trip 1ms --slow-hosts 0.8`; geometric means of six seeds:

| trips over 10 and 11.5 ms count after | small p99 | mean CCT, ms | worst share short, s | the same at `--slow-hosts 0.7` |
| --- | --- | --- | --- | --- |
| never, as before | 34.5 | 1,680 | 0.57 | **1.2** |
| 150 ms | 38.6 | 1,745 | 0.47 | **1.6** |
| **500 ms** | 36.4 | 1,707 | 0.58 | 0.69 |
| 1 s | 36.8 | 1,697 | 0.35 | 0.67 |

The last column is at the edge of what such a host can carry, where any change moves it by half a second, so we claim no gain there. We kept 500 ms, which leaves half of the second that a check forgives.
At `--slow-hosts 1.2`, and without slow hosts, the tail and the mean did not change.

Trips over 14 ms still count after 150 ms. We tried 20 ms, which gained about 1% of mean CCT, and went back when the simulator's test of slow hosts gave a p99 of 18.3 against its limit of 18. That figure says little:
it ranged from 13.0 to 18.3 over six variants whose means over 40 seeds were all 17.5 to 18.0, where the old code's was 18.1.
