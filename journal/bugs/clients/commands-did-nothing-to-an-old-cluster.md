# Commands exited 0 against an old cluster, and did not do their work (K8)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** Against coordinators of 0.1.0, `token create --valid-for` made a token that never expired, and `host drain`, `host remove` and `settings --mode` did part of their work or none. With old agents, Spark's executors died again and again.

**Cause.** Old coordinators skip fields that they do not know, and nobody compared releases.

**Fix.** A client sends no call to a coordinator that has not stated a protocol in common. We ran thirteen commands against clusters of 0.1.0, and of the last commit before 0.2.0, and each exits 1 and says what to upgrade.
That run showed that `forward` still used an old agent, as the Spark plugin and the Python and Go blocks would. They now refuse an agent whose answer states no protocol, and Spark's driver does so at its start.

**Cost.** A cluster of 0.1.0 must be drained and backed up with its own binary.

**Tests.** `TestCommandsGiveNoOrderToACoordinatorBefore020` and `TestNoClientUsesTheTunnelsOfAnAgentBefore020` in `test/e2e`, the plugin's `AgentTest`, and `test/releases/mixed.sh`.
