# Rates in place, with grants that expire

2027-01-09

Status: current

These are all runs after [grants began to expire](../decisions/grants-count-until-they-expire.md) and [the kernel to pay a minimum](../decisions/the-kernel-pays-a-minimum.md). They had four cores of an overloaded machine.

## Simulated

Each is `shufflefair torture --scale 250 --transports in-place`.

| seeds | result |
| --- | --- |
| 14, 800107, 800119, 940028, 940037, 960025, 970022, 980005, 980035, 10000105, 10000301, 10000306 | Passed. |
| 940010 | **`progress`, 1.006 s;** before, it held with 0.899. A crowded port had just been cut (T91). That was chance, as below. |
| 4, 19 | **Jobs are left unfinished.** They failed before too. |
| 10000320 | **`progress`, 1.25 s, and a share 18 s short** (G83). |
| 25 fresh ones from 5270001 on | Passed. |
| 5270010 | **`progress`, 1.23 s, and a share 25 s short;** before, 1.06 and 22. It has a slice of 40% on slow uplinks, and a minute with no leader, like U34. |
| 5270026 | No verdict within 240 s. |

In 940010, a port of 10 Mbps with a slice of 40% is cut to 2.5 under a crowd that has already claimed, which is [beyond the bound](../decisions/probes-by-coflow.md). We played the seed's first 4 s, with the cut at eight moments 50 ms apart.
The longest stall was 0.80 to 1.006 s with the minimum, and 0.80 to 1.005 s without it. Each broke `progress` once. With no cut it was 0.80 s. `TestACrowdInPlaceMovesWheneverItsPortIsCut` is expected to fail.

## Emulated

| run | result |
| --- | --- |
| The outside audit in place, seed 953. It needs seven cores, and its applications waited for one for 14% of the time. | **Failed.** `port_capacity` and `floor` held. `progress` broke 3,502 times, all in jobs of streams, tunnels or pools, and `tenant_share` 9 times. 86 connections could not open, one coflow failed for that, and one count in place was short. |
| V3's: `peak` on 16 hosts at scale 250, with cores that were 94% busy | **`port_capacity`, 105.7%,** once. By the kernel's counters TCP sent at most 100.1% of a port. |
| The same again | Passed, at 104.6%, with cores that were 88% busy. |
| A tester's mixed faults with no leader, on ports of 10 Mbps, two seeds | **`floor`: a port carried 53.3% in place** where 52 are allowed, and **a flow 4.9%** where 4 are. Before, they were up to 52.8 and 6.4. Each excess is about one segment (U31). |
