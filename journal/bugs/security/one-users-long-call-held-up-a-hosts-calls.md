# One user's long call held up all calls of a host (X81)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A user with no token filled the room for half-read frames at the leader, and had the agent relay a call of 30 kB. All tenants' calls through that agent then waited for seconds, until it gave the connection up.

**Cause.** All users of a host share the agent's connection. That counted against whoever had first shown a token on it, or against strangers, and a frame that finds no room stays in its socket.

**Fix.** The agent's [pass](a-strangers-watches-hid-the-leader-from-agents.md) comes first on each connection, which then counts against the agents. So no user's flood of connections closes it either. Each relayed call still counts against its own token.

**Cost.** None beyond the pass.

**Tests.** `TestAUsersLongCallHoldsUpNoOtherUsersCalls` in `test/hostile`.
