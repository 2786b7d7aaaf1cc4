# A join listed former members (D34)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** After a change of members, each host that joined was given the old list. It could register nothing once those members were gone.

**Cause.** The leader copied the list from its configuration as it was at its own start.

**Fix.** It reads its file again.

**Cost.** One read of that file for each join.

**Test.** `TestRunningNodesTakeUpANewListOfMembers` in `test/members`.
