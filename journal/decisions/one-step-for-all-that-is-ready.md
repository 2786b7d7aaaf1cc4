# One step for all that is ready

2027-01-10

Status: current

Unless they are called quiet, figures are single runs on four cores of a busy virtual machine. The *fold* is that of [real time only on crowded cores](real-time-only-on-crowded-cores.md).

## The problem

Each claim, release, batch of frames, bell and alarm stepped the core by itself. A lone shuffle of 20 flows took 405 steps. Under overload every waiter for the lock added a step, so a lease waited for a hundred of them, and came up to 78 s late.

## The roofline

An agent of the fold takes 0.4 cores at 1 Gbps. This is its profile after the changes below.

| work | part | can the shell shrink it? |
| --- | --- | --- |
| prompts, which run TCP's sending and here the emulated network too | 34% | No. Only grants by the kernel do. |
| reading the kernel's lanes, and the core's step | 19% | by fewer steps |
| peers' messages, and taking up their flows | 10% | by fewer messages |
| a pool's orders, with JSON and the tickets' signatures | 8% | by about half |
| Go's scheduler and poller, and setting the alarm | 8% | by fewer wake-ups |
| the collector and allocation | 6% | by about half |
| the home: signing, storing and redeeming | 2% | hardly |

So prompts alone take 0.14 cores, which is over the target of 0.12. A perfect shell would save a fifth of the rest. We left JSON, the collector and the home's store as they are: each is worth under 0.02 cores.

## Options

| option | result |
| --- | --- |
| The first feeder yields, and then steps for all. | Not built. A goroutine that feeds three times in a row still steps three times. |
| **On one thread, a stepper that yields once.** | The lone shuffle takes 200 steps, and no less processor time. Quiet, on `crowded` with 16 hosts, small p99 fell from 33, 31 and 35 to 22, 15 and 20, and the mean by a fifth. Those runs also gained quieter reports, so the gain is not this change's alone. |
| **On several threads too, once steps take over 0.3 ms.** | Below. |
| One thread for any agent that carries no payload. | [Built](one-step-for-all-that-is-ready.threads.patch), and dropped. Eight connections in place at 25 Gbps took 0.49 and 0.28 cores with four threads, and 0.50 and 0.26 with one. A first trial had shown half, but its `GOMAXPROCS` had also slowed the load. |

Overload is 3 s of `crowded` on 16 hosts at 100 Mbps, all on four cores, twice each in turn:

| slow steps are | longest stall, s | `progress` | age of a lease, p99, s | makespan, s |
| --- | --- | --- | --- | --- |
| taken by each feeder | 1.10; 1.01 | broken; broken | 0.82; 1.90 | 9.7; 9.4 |
| **shared** | 0.54; 0.56 | held; held | 0.52; 0.43 | 10.9; 10.5 |

The promise is worth that eighth of the makespan. We did not trace it; a gate that steps less often makes up for only so much lost time.

## Registering and ending

A registration takes 1.3 ms at the median in the fold, and 8 to 10 at p99. It makes two trips to the agent, and each waits only for the goroutines that were ready before it, not for their steps. A Go client's seal does not pass through the agent.
The second trip keeps a job that has given up from finding a coflow later, and the store lets it exit at once. Without both it might gain 0.5 ms, which is a sixth of a unit. So [the home](homes.md) stays as it is.

## Going first on the host's own link

Signals, bare ACKs, the bytes of urgent lanes, links that carry no payload, reports and calls get Linux's priority 6.

- **Lowering bulk instead** would let any other program starve it in `pfifo_fast`, and break `progress`. What we raise is bounded by the gates.
- **A queue of the agent's own** would replace the operator's.

The test bed's hosts have one queue, so no benchmark shows a gain, and we left the bed alone. In a test, a claim and an exchange pass 115 s of other traffic in `pfifo_fast`. With only the agents' sockets raised they wait for it.
In a switch with classes these packets were unmarked, and so first, already. A link that carries a large stream is still marked as a whole, with its messages.
