# Finding uplinks that nobody has declared

2027-01-08

Status: current

Cells are **mean CCT in ms; small p99 slowdown**, simulated at `--scale 250`.

## The problem

Large coflows should [yield to an uplink's delay](racks.md) whether or not the operator has declared it. But a host that is slower than its port delays messages too, and yielding slows it further.
Our first try told the two apart by the size of the delay, and no threshold served both.

## What was decided

A host's own queue is first in, first out. So if one peer's message **overtakes** another's, the late one did not wait at this host. Racks are permanent, so a host can wait for strong evidence, and then believe it for 10 s. It takes two peers for which all this holds:

- Their messages stay late for twice as long as they are late by. One hiccup cannot do that.
- The opposite direction is prompt all the while. A processor delays both.
- A prompt message overtakes them.
- This host's own busy port does not explain the delay.

The receiver needs that for what it receives. The sender must have seen it in either direction, and says so in a flag. Then the path is treated as a declared one, except that it has no slice, and small coflows never yield.

## Options

`racks` has 48 hosts at 4:1 and 90% load, seed 1. The slow hosts are one in ten, on `peak`.

| evidence | `racks` | 20 hosts, slow ones carry 0.6 | 100 hosts, 0.4 |
| --- | --- | --- | --- |
| none counts | 299; 11.5 | 1,417; 10.8 | 988; 70 |
| four messages late by 2 ms and overtaken, three peers | 247; 5.7 | 1,904; 26.5 | |
| by 3 ms, two peers | 244; 6.4 | 1,419; 12.2 | |
| and not explained by the port | 244; 5.7 | 1,417; 10.8 | |
| and late for 10 ms | 248; 5.6 | 1,417; 10.8 | 1,206; 140 |
| and the way back is prompt all the while, not just at the end | 243; 5.7 | | 1,081; 133 |
| and late for twice the delay | 244; 6.1 | | 1,045; 145 |
| **and the overtaker is prompt** | **250; 6.0** | | **996; 94** |
| the same, for four times the delay | 264; 6.5 | | 1,019; 112 |

These are single runs, and a slow host's p99 moves by half with any change. The second and third rows also fired on networks with no racks, since the simulator lets small messages pass a port's queue.

Means of seeds 1 to 3:

| | before | now | declared |
| --- | --- | --- | --- |
| streams | 278; 10.8 | 239; 6.3 | 218; 4.7 |
| in place | 376; 73.7 | 273; 23.1 | 220; 12.9 |
| streams, one uplink halved | 1,168; 102 | 1,067; 36.4 | 635; 12.4 |

## What failed

- **A veto by a host all of whose peers are late.** It helped slow hosts (1,032; 78). But a host with no traffic in its own rack looks the same. Some hosts then yielded to others that did not, which was worse than no yielding: 319; 27.6.
- **Small coflows that yield, as on a declared uplink.** A tenth of 16 ports nearly fills a halved uplink, so they yielded to the slice: 1,607; 174, no better than fair sharing. That slice is also why the last row above gains so little. Only a declared capacity can bound it.

## Limits

A host that talks to one far peer, or to none in its own rack, has no evidence. On real TCP, four flows between four pairs of hosts filled an uplink, and nothing yielded.
With `racks` on ten hosts, nine found the uplink, and five did with queues of 2 ms. With `crowded` on six hosts and no racks, none saw one.
