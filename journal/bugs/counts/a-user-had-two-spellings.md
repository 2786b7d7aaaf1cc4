# A user with two spellings had either tenant (ZO2, ZW6)

2027-01-10

**Found by.** A tester of the operator's tools, and one of the outside world.

**How it showed.** The agent's file gave a user to one tenant by number, and the policy to another by name. Each change of any owner chose between them at random.

**Cause.** The two maps were merged by spelling, and then turned into numbers in the order of a Go map.

**Fix.** Each map is turned into numbers by itself, in sorted order, and the policy's goes second.

**Test.** `TestThePolicysUserOverridesTheAgentsHoweverItIsSpelt` in `internal/agent/inplace`.
