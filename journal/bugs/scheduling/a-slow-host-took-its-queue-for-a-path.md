# A slow host took its own queue for a long path (G31)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In `peak` on 100 simulated hosts, of which ten could carry 40% of their ports, coflows stalled for up to 1.9 s, and a tenant was 18 s of its share short. Messages waited for 0.6 s in a slow host.

**Cause.** Such a host has only a few round trips a second with each of its many peers, and all of them queued. Their least became the base RTT, so the host saw no queue and opened its windows, which also grew by that RTT.
The slice's bytes ignored the queue in any case. And since probes came back late, every flow was probed, which took a third of the host's time.

**Fix.** A port is *flooded* for 1.4 s after its round trips have queued for over 30 ms. Meanwhile:

- a base RTT rises only on the evidence of 32 samples;
- windows cover at most 10 ms of a round trip, or more for a slice of over 10%, and probes take no room in them;
- a coflow's first probe has up to 150 ms longer to be read.

The window of the slice shrinks by up to three eighths once the queue is over 50 ms, except towards peers that answer promptly. The range is narrow: a half broke the share under a flood of probes, and a quarter broke it in this run.
And a coflow's first probe avoids a peer whose round trip is over 150 ms.
Slowing the gate's token bucket instead was tried. It starved more coflows, whose probes then filled the host.

**Cost.** If most of a host's paths suddenly grow by over 30 ms, it takes that for a queue for longer: by 32 round trips, or about 10 s at 300 ms. The longest of the runs above took 2% longer.

**Test.** `TestPromisesHoldOnHostsThatCarryTwoFifthsOfTheirPorts` in `internal/lab/sim`.
