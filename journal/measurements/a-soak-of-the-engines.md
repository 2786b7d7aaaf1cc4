# A soak of the engines

2027-01-09

Status: current

`make soak` runs each engine in place and through tunnels, on real processes of one machine, and compares every result with the stock engine's.
Two lanes of faults run at once, one against the coordinators and one against the agents. Each waits up to 5 s, and then kills or pauses for up to 4 s.

Dask and Flink shuffle 6 MB among three hosts at 50 Mbps, with 70% of the rows under one key. Their checksums also show which partition got each row. Flink may restart its tasks.
Spark runs six jobs in turn, of which one is a skewed join, on four hosts at 200 Mbps. Its faults include cuts and lost disks, and none of its tasks may fail.

## Runs

All ran on four cores, beside other tests.

| run | engine | way | results | wrong or failed | faults |
| --- | --- | --- | --- | --- | --- |
| a trial, seed 1 | Dask and Flink | both | 20 | 0 | 54 |
| seed 1, just before `d827a0ff` | Dask | in place, 25 min | 200 | 0 | 549 to 758 in each of these four |
| | Dask | tunnels, 33 min | 200 | 0 | |
| | Flink | in place, 28 min | 200 | 0 | |
| | Flink | tunnels, 34 min | 200 | 0 | |
| seed 1, after `d827a0ff` | Spark 4.3 | both | a few | none wrong, but the run **failed** | 120 |
| seed 1, again | Spark 4.3 | both | about 20 each | none wrong, but the run **failed** | 364 |

Of the 800 shuffles' coflows, 798 were complete. One of Flink's was cancelled as not admitted in time, and one shuffle had none.

Spark's first run shared its cores with those four and a whole CI, at a load average near 290. Starting Spark and getting the stock results took 14 of the 15 minutes that its rig allows, and the rig then ended it.
The second, at about 250, needed over 6 minutes for that, and met the same limit in its fourth round of jobs, with faults still going on.
So Spark has not yet had its 200 shuffles, and neither run got to check its coflows or its count of failed tasks.

## Under the job's word

Both halves of `make soak` passed with seed 1, at the first try, on eight cores each and beside a whole CI.

| commit | engine | way | results | wrong or failed | coflows, all complete |
| --- | --- | --- | --- | --- | --- |
| `c11f129b` | Dask | in place; tunnels | 200; 200 | 0 | 200; 200 |
| | Flink | in place; tunnels | 200; 200 | 0 | 200; 200 |
| `956854d4` | Spark 3.5 | in place; tunnels | 360; 322 | 0 | 1,141; 1,017 |
| | Spark 4.3 | in place; tunnels | 298; 264 | 0 | 941; 838 |

Each of Spark's four runs met about 270 faults, and no task failed. The later fixes of counts and of blocks were not soaked.
