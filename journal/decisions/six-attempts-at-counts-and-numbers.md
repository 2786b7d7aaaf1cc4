# Six attempts at counts and numbers

2027-01-09

Status: current

## The problem

Six wrong answers each had a fix left to try. We built a small prototype of each, and kept none. All ran once, on four shared cores, unless a row says otherwise. N111's run was simulated, and the others used real processes.

## The attempts

| bug | what was built | result |
| --- | --- | --- |
| [N30](six-attempts-at-counts-and-numbers-N30.patch) | Payload leaves in batches, as the leader answers each ordinary heartbeat. | A lone tunnel on 1 Gbps fell from about 950 Mbps to 26. Beside another tenant it got 18, and is promised 50. A window holds 5 ms of a port, and would have to hold 200. |
| [T346](six-attempts-at-counts-and-numbers-T346.patch) | In place, credit reaches only 256 KB beyond the last synced watermark. | A port of 80 Mbps still gave 78 to 79. But the marked test still counts 20,000 of 40,000 bytes, since the floor needs no credit. With living agents it would only bound the loss: a watermark cannot be synced before its bytes have come, and by then the program can read them. |
| [U9](six-attempts-at-counts-and-numbers-U9.patch) | The server's host counts all that is read until it hears of a release. A release waits up to 5 s for that host. | The marked test passes. But with the server's agent paused during a release, and the client's then killed, the count was 20,100 of 20,000 bytes. A count that is too high is worse than one that says it may be short. With no bound, a dead agent would hang the program. |
| [D60](six-attempts-at-counts-and-numbers-D60.patch) | Every restore takes a long random step. | The marked test passes. `TestASecondRestoreOnANewMachineGivesNoNumberTwice` failed in 4 of 6 runs with right clocks, since the new numbers lay below the lost ones. |
| [N111](six-attempts-at-counts-and-numbers-N111.patch) | A host refuses a tenant's coflows beyond its part of the bound, which is 200 among 2,000 hosts. | The 201st admitted coflow fails to open a flow, with no fault. A late count that is flagged does less harm. To hold that flow instead would break `progress`. |
| [RG1](six-attempts-at-counts-and-numbers-RG1.patch) | A receiver bills bytes after the end as unregistered usage. | `usage` had all 20,001,000 bytes, but the count still passed for exact. By reading, a sender that hears of the end later than its receiver would have the same bytes billed twice. |

## Where no fix is possible

A second reader accepted these for the marked tests of N30, N32 and T346, and **rejected the other three.** All marks stay.

- A73: no promise sets a deadline without a majority, so a success may wait for a leader.
- D60: the marked test asks for different numbers, and not higher ones. Our own prototype passes it.
- VB13: none of the nine promises says that a host must take a new ticket with no leader. That is a trade-off.

**N30, N32 and A73, with no witness.** No coordinator and no other agent runs. A flow moves within one host, which then loses its memory, its tasks, and either its disk or all that a hung disk had not synced.
In a second run, the host fails in the same way before the flow begins. Every node that is left has the same state in both, and so answers alike.
In the second run the count must be 0, and the coflow must not complete. So the same holds in the first. The first can be ruled out only by delivering no byte in it, which `progress` forbids.
For A73 it would be enough to withhold the success. But `complete_after_ack` could then be met only by running the flow again, and no stream could end in such an outage.
Where a third agent runs, it could keep a copy. That was not built.

**T346, with no agent.** The same two runs, with both agents dead. Only the kernels know of the bytes, and both crash. To rule that out, a connection in place would have to stop while its agents are down.

**D60, with no witness.** Two restores get the same backup and the same reading of the clock, on new machines, and no agent of the lost history is in reach. They have the same inputs, so their first numbers have the same distribution.
The later one must lie above the earlier one. By symmetry that has a chance of at most a half. Where such an agent is in reach, it could be asked. That was not built.

**VB13, with an empty disk.** A host boots with no state and hears no leader. In one run its clock is right, and it is shown a ticket that was issued after its boot, which it must take.
In the other the same ticket was issued and sealed before the boot, and the clock is behind by so much that it reads the same. The host sees the same in both.
