# A stranger's watches hid the leader from every agent (X80)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A stranger left 4,200 `WatchLeader` calls waiting at each of three members. No program could then register, seal or wait through its agent.

**Cause.** An agent has no token, so its own watches counted among the strangers'. A client takes a member that refuses its watch for unreachable. Only an empty watch had another bound, and a watch with a proof of growth is not empty.

**Fix.** An agent shows a *pass* with its watches and renewals: its certificate, signed with its key. That allows no further call, but all hosts' passes count as one caller of their own. A member checks one pass on each connection.

**Cost.** Two checks of a signature for each connection from an agent. An earlier member ignores the pass.

**Tests.** `TestAStrangersWatchesKeepNoAgentFromTheCoordinators` in `test/hostile`; `FuzzOnlyAGenuinePassNamesItsHost`.
