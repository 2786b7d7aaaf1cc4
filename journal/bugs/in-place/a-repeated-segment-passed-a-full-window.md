# A repeated segment passed a full window

2027-01-10

All figures are emulated, on ports of 80 Mbps with jumbo frames, and on crowded cores.

**Found by** CI. `TestTheTurnsOfManyCoflowsKeepToThePort` once read just over 105% of a port in 100 ms. It read 103 to 105% in every run.

**Trace.** We captured every packet that the switch sent to the receiver, and sorted the bytes of the busiest 100 ms, in nine runs.

| % of the port | in all | payload | agents' messages | signals |
| --- | --- | --- | --- | --- |
| before | 103.8 to 104.8 | 98.7 to 102.3 | 2.0 to 5.3 | 0.2 to 0.6 |
| after | 100.7 to 103.2 | 96.8 to 100.5 | 1.9 to 5.4 | 0.2 to 0.6 |

**Cause.** While probes wait, messages take no tokens from payload. So a crowded port runs against its capacity limit of 104.9% all the time, which leaves 1 kB of a window's megabyte. Two kinds of bytes come on top, since no gate sees them in time:

- Segments that TCP sends again. Six of the nine runs had 2 to 16 kB of them, and one whole segment is 0.9%.
- Messages that follow a window's last grant. A review sends them in a burst.

None of the nine busiest windows held a repeat, so the failure in CI was not reproduced. That it was a repeat in a full window is our inference. Grants never passed the limit.

**Fix.** A port with lanes takes three of its largest segments off both limits, and at most 2% of the port. The test is unchanged, and read 100 to 102% in twelve runs of its two cases.

| other option | why not |
| --- | --- |
| A fixed 2% on every port. | With ordinary frames at 1 Gbps, three segments are 0.04%. The rest would be lost to small coflows for nothing. |
| Count repeats in the kernel. | They are known only once they have been sent, when the window is full already. |

**Cost.** The test's two cases now have a median longest gap of about 415 and 530 ms, against the promise's second. With jumbo frames it was about 467 ms, on another day's load.
