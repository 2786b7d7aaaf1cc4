# ZB2: A capped department showed no bytes, and its team was marked as capped

2027-01-10

**Found by** a tester of the dashboard.

**How it showed.** The department's row had 0 B and no mark, also in `tenant list`. The mark went to a team with no cap.

**Cause.** Hosts count by tenant, and each row showed only its own tenant's counts.

**Fix.** A department's row adds its teams' bytes, and takes the mark of each team that has no cap. Hosts do not say which of two caps has held a team, so a team with a cap keeps the mark in either case. The metrics stay by tenant, so that they add up.

**Test.** `TestADepartmentsRowHasItsTeamsSumAndItsCapsMark`.

**Cost.** The rows of `tenant list` no longer add up where there are teams.
