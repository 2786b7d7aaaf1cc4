# Every run says where its time went

2027-01-10

Status: current

## The problem

Speed work needs to know whether hosts were busy, waited, or had a tail, and how far a run is from its links' limit. A report had the slowest coflows' timelines and the agents' mean cores.
It had no phases for a typical coflow, nothing of the ports, and on many machines neither the opening nor the receivers' word. Each trace was a temporary patch.

## Options

| where a port's time comes from | verdict |
| --- | --- |
| The gates' own waits, as `explain` shows them | Plain TCP has no gate, and the two runs could not be compared. |
| The audit's record of each read | Exact, and free for a scheduled run. But plain TCP on many machines keeps none, and making it would slow the baseline. |
| **Each receiver notes the host's count of bytes when a flow begins or ends.** | Chosen. The same flows are open between two such events, so the totals are exact. It costs two short locks for each flow, and nothing for each read. |

The table ends where 90% of the hosts have finished, which is known only afterwards. So totals are kept every 250 ms for ports and every second for cores, and read off the line between two marks.
A wait for a core is known only for each thread. Those files are read less often beyond 33 processes, which keeps the cost to about a hundredth of a core, by arithmetic.

The slowest 1% is a mean over the coflows with the highest slowdowns, and not each phase's own p99. Only then do the phases add up to the whole. The JSON has both.

## What it cannot tell

- **A receiver cannot see why a sender holds back.** A sender's gate, missing credit and TCP's own window are one row.
- **The limit leaves out racks** for the hosts, and lets every port work by itself. It is a lower bound, and for a run of open-loop arrivals it is mostly the last arrival's time. So the coflows' own limits say more than the run's.
- **A host has finished when it has taken its last byte.** One that only sends counts as finished at once.
- Shares of processes come from exact counts, and `busy` and `kernel` from the kernel's ticks. On a lightly loaded machine the first can add up to more than the second: 41% against 38% in one run of four hosts.
