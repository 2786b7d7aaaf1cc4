# The floor's credit came all at once, and an old disk raised the floor

2027-01-10

Two seeds of `torture --scale 250 --transports in-place` broke `port_capacity` under [the new floor](../../decisions/a-dead-agent-is-an-expired-lease.md). We printed each lane's grants and bytes around the breach. All figures are simulated.

## 1610117: senders released 1.15 of a port

A sender's agent was dead for 0.8 s, on a path that removes signals. Its kernel waits 4 s before it sends without credit, so it sent nothing.
The receiver's kernel cannot hear asks there, and opened some 80 windows by a segment each. When the agent came back, the receiver relayed all that credit, and 111 KB left in a moment for a port that carries 125 KB in 100 ms.

**The wrong guess.** A sender's new flow returns the floor's credit only if its own kernel has paid the lane, and these had never been paid. We mended that, and the seed gave 1.24: the credit had not reached the sender yet. The change stays, since it can with signals.

**Fix.** A receiver's new flow takes back what the floor has opened without signals. The seed gives 1.036.
`TestACrowdWithoutSignalsKeepsToItsPortWhenItsSendersAgentReturns` gives 1.49 without it.

## 610108: a host granted 2.08 of its port

Its capacity had been lowered to a quarter. Its agent lost its disk, and was paused while it asked its peers. It then started with the capacity in its configuration (G35), and wrote that floor over the right one in the kernel.

**Fix.** The kernel keeps the host's setup beside the book of usage, and a new agent takes it if it is newer than its disk's. The seed gives 1.045.
That closes G35 for a host in place that has not rebooted. `TestAnEmptyDiskInPlaceKeepsToALoweredCapacity` gives 2.08 without it.

## Fresh seeds

We meant to run 300, and had the cores for 75: the first of 731000, 1731000, 7731000 and 17731000 on, in turn. Five failed. The last 35 ran after all these mends, and the others between them. No seed showed a wrong byte, ending or count.

| seed | breach | cause |
| --- | --- | --- |
| 1731003 | `floor`, 1.016, and 1.001 on the later code | The receiver's agent is paused, and no signals pass. After 4 s the sender goes by the last window that it heard, which is wide, so each lane sends one train that the receiver has not paid for. |
| 7731001 | `floor`, 1.198 | It has a paused receiver too, and a sender that restarts. It was not traced. |
| 1731009 | `tenant_share`, 3.2 s, and 5.2 s on the later code | Two hosts have had no lease for ten minutes. It was not traced. |
| 7731012 | `port_capacity`, 1.060 | It was not traced. |
| 17731013 | `progress` and `tenant_share` | 6,159 coflows are behind an undeclared uplink of 10:1, which looks like G83. |

None of these is mended. For the first, a sender that begins without credit could send one unit, and wait for the window in its ACK.
