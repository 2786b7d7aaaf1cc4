# A department's cap eats a team's minimum (ZW16, open)

2027-01-10

**Found by.** A tester of everyday use.

**How it shows.** Under a department's cap of 30%, a team with a minimum of 25% got 20.5% beside a heavier team.

**Cause.** The other team's share of the slice comes out of the same cap, and `CheckBounds` holds only the minimums against that.

**Still open;** no fix was built. Refusing such a policy would also refuse some that the release accepts.

**Test.** `TestATeamKeepsItsMinimumUnderItsDepartmentsCap` is expected to fail. It gets 20.7%, and passes under a cap of 40%.
