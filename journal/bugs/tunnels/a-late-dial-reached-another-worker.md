# A late dial reached another worker (E1)

2027-01-09

**Found by.** An independent tester, who restarted one agent six times under 80 small shuffles of Dask.

**How it showed.** A shuffle succeeded with 11,132 of 12,498 rows, and every coflow was complete. With 2,000 ephemeral ports, 15 to 27 of 80 were wrong.

**Cause.** Dask's `connect` tries a refused port for 30 s. Meanwhile the new agent drew that port for a tunnel to another worker, which stored shards that it would never read, and answered OK.
We traced it by asking each connection's far end for its address. Of 3,758 tunnels, 23 dials reached the wrong worker, 1.5 to 12.8 s after they began. They belonged to 16 shuffles, of which 15 were wrong.

**Fix.** [No tunnel gets an earlier one's address](../../decisions/a-tunnels-address-is-its-identity.md). That covers pools, and so Spark, as well as `forward` and other people's connectors.
Dask also dials only once. It and Flink use a connection only after `accepted` has named it, as the blocks already did.

**Tests.** `TestNoTunnelGetsTheAddressOfAnEarlierOne` and `TestNoAddressComesTwiceHoweverSoonAnAgentRestarts` in `internal/agent/tunnel`, and `TestAConnectorUsesNoConnectionThatMissedItsTunnel` in `test/engines`.
The tester's case then gave 640 right results of 640 through 48 restarts, with 2,000 ports.
