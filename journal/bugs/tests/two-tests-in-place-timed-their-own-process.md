# Two tests in place timed their own process

2027-01-09

**`TestAClaimHoldsFromTheMomentThatItReturns`,** found by CI. It allowed 100 KB in what it took for 2 ms. On crowded cores it looked up to 37 ms late, and the connection had rightly had the port meanwhile:
of 1,200 samples the largest were 90 KB after 13.5 ms and 92 KB after 14.9 ms, on a port of 10 KB a millisecond. Its ports are now twenty times slower, and it allows 70 KB and what they carry in the time measured.
That is less than before for any look within 60 ms.

**`TestStarvedConnectionsKeepMoving`,** found by a developer. With an MTU of 60,000 its long stalls came at the start, while its own 150 servers made noise for buffers of 4 MB each, on the agents' cores.
A connection's first wait now counts from its server's first write. The workload and the limit are as before.
Buffers of 512 KB were tried first. With three copies on three cores, half of whose time was stolen, 4 of 11 runs then failed, instead of 10 of 12 (emulated). A second reader rejected that, since it changed the workload and kept the mistake.
