# OG4: A removal lost a drained host's usage

2027-01-09

**Found by** an independent tester.

**How it showed.** After `host drain --wait` and `host remove`, `usage` lacked 12 to 21 of 60 MB, in about one removal of four.

**Cause.** Since [batches](a-restart-lost-unclaimed-usage.md), later bytes wait on the host until the log has the earlier ones. The drain did not wait for them.

**Fix.** An agent confirms its drain only once the log has all that it had counted by its first report at rest. A draining host tells its bytes in every report, and the leader saves those within 0.1 s. The tester's four removals then lost nothing.

| other option | why not |
| --- | --- |
| Wait until nothing is unsaved. | A trickle that is no burst would hold the drain up for ever. |
| Wait for what the last busy report had counted. | We built this first. It missed a tunnel's last bytes in 1 of 20 runs. |

**Cost.** Beside trickles, bursts or `--release`, a drain took 1.5 to 2.6 s, where it had taken 1 s. While a draining host has unregistered traffic, the log gets up to ten more entries a second. Before `upgrade finish`, nothing waits.

**Tests.** `TestADrainedHostsUsageIsInTheLog` and `TestADrainWaitsForItsBytesButNotForALaterTrickle`.
