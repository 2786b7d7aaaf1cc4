# A claim passed by `encrypt_payload` (E2)

2027-01-09

**Found by.** An independent tester, with a tap on a host's link.

**How it showed.** The tap read 22,928 values of a Dask shuffle on their way to a host that had `encrypt_payload`. Spark and Flink ignored the setting on both hosts, as the documents then said.

**Cause.** The agents enforced the setting only for blocks. Dask asked its own agent, and could not ask the far one.

**Fix.** Either agent refuses any claim with `not_in_place`, after which all three connectors take a tunnel. An agent that restarts with the setting resets the connections that were claimed before.
Only the doctor's test connection is exempt. A pod has no tunnels, so Spark's executor in one is refused at its start.

**Connections that nobody claims** are still scheduled, and not encrypted. Their programs never gave them to the agents, and send the same bytes with no agent at all.
Resetting them would stop `ssh` under `unclaimed_ports = ["1-65535"]`, and leaving them unscheduled would hide nothing.

**Cost.** Under `encrypt_payload`, Spark and Flink pay for tunnels, and cannot run in pods.

**Tests.** `TestNoClaimHoldsIfEitherHostEncryptsPayload` in `internal/agent/inplace`, and `TestAConnectorUsesNoConnectionThatMissedItsTunnel` in `test/engines`.
