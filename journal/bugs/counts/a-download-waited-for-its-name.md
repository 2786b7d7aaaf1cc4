# A download was counted only once its sender had named it (U9, in part)

2027-01-09

**Found by.** [The outside audit](../in-place/a-receiver-did-not-count-its-senders-last-bytes.md).

**How it showed.** A server's agent died, and its last signals were lost. The client had read 20,100 bytes, and the count stayed at 20,000.

**Cause.** A connection can change claims, so a receiver counted only what the sender had called the claim's own.

**Fix.** Only the host that made a claim can release it. So while it has not, that host counts all that its program has read. It does not go by what has arrived, which an ACK after a lost FIN may put one byte too high.

**What is left.** The other direction, if the claiming host crashes before it has named its last bytes. Take two runs. In one its program writes them under the claim. In the other it releases the claim first, and that news is lost with the host.
The receiver has the same packets in both, so a count that has the bytes in the first has more than the coflow sent in the second.
The runs would differ if a release held the connection until the other agent had answered. Each release would then take a round trip, and stop its connection while that agent is down. With a bound on that wait, [a built attempt](../../decisions/six-attempts-at-counts-and-numbers.md) counted too much.
Where signals pass, the loss is what one round trip carries on a standing grant. The count says that it is a lower bound.

**Tests,** in `agent/inplace`. `TestADownloadIsCountedAlthoughItsSenderNeverNamesIt`. Its twin for an upload is expected to fail.
