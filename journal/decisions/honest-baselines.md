# Baselines at their best

2027-01-05

Status: current

We had claimed a small p99 slowdown 4.7 times shorter than Aalo's. That was Aalo as its paper describes it, with queues that share a port by weight.
Its released code, and its simulator, serve them in strict priority. In our simulator, on `peak` with 400 hosts, that gives 5.97 where the weights give 14.7
and we give 3.11. So the lead is 1.9 times. Both are kept, as `aalo-strict` and `aalo`. The strict one is only another case in `policy.Rules.Rank`.

`ncdrf` planned every 100 ms, like our own rates. But it has no queues, so a new coflow has no advantage until its first rate comes. We tried shorter periods, and
larger parts of the port. Simulated `peak`, one run each, small p99 slowdown / mean CCT in ms:

| period, part of a port | 50 hosts | 100 hosts |
| --- | --- | --- |
| 100 ms, 90% (before) | 29.6 / 1,425 | 27.5 / 1,235 |
| 20 ms, 90% | 20.6 / 1,413 | 18.5 / 1,221 |
| **5 ms, 90%** | **19.0 / 1,404** | **18.0 / 1,218** |
| 5 ms, 80% | 18.8 / 1,420 | 20.1 / 1,241 |
| 5 ms, 95% | 418 / 1,857 | 641 / 2,000 |
| 5 ms, 99% | 252 / 2,525 | 501 / 1,943 |
| 5 ms, 99%, with `--slice 0.01` | 21.4 / 1,410 | not run |

An earlier experiment had found 99% best, and we expected to take that. With the usual slice, some coflows then stalled for up to 15 s. We did not find out why the slice
matters to a policy that has none; 90% did better than either. In those runs the period was also stretched to keep planning under a twentieth of the time.
That gave 29.6 on 400 hosts, and allowing it half of the time gives 26.1, so it may have half.
