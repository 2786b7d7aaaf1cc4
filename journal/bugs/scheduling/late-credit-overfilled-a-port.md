# Credit that a slow sender used late overfilled a port (G32)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** The audit had excused all late credit of a slow host or a long path, though the promise excuses only that of a sender which stalls. Without the excuse, senders released up to 119% of a port in 100 ms.

**Cause.** A receiver stopped counting credit that was 20 ms late, and gave the room to others. A slow sender then used its credit after all.

**Fix.** Such credit leaves the receiver's window as before, but the capacity limit keeps room for it until it is a second old. That room is at most half of what the slice leaves of the port, so frozen senders cannot shut it.
A sender whose round trip is over 70 ms has all its credit expire, and so gets none while 25 ms of the port are out.

**Cost.** A sender that freezes keeps up to a few percent of its receivers' ports idle for a second. Over a path of more than 70 ms, a port receives at most 25 ms of its capacity in each round trip.

**Test.** `TestPromisesHoldOnHostsThatCarryTwoFifthsOfTheirPorts`, and `TestSlowHosts` under the stricter audit, in `internal/lab/sim`.
