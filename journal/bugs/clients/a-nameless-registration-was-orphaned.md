# A queued registration with no name was orphaned (ZC14)

2027-01-10

**Found by.** A tester of the core.

**How it showed.** A tenant reached its limit once. Its job tried `/v1/register` again, as the reference says, and got `not_admitted` long after the other coflows had ended.

**Cause.** The agent drew a name for each try, and did not tell it if the coflow was queued. Each was admitted later, and held a place for 10 minutes.

**Fix.** The agent cancels such a coflow before it answers. Giving the name in the error would have helped only programs that were changed to use it.
A registration that no leader has answered has no ID to cancel, so that error does give the name.

**Test.** `TestARegistrationWithNoNameLeavesNoCoflowThatNobodyHolds` in `agent/homes`.

**Cost.** A second commit for each such try, and a cancelled coflow in `list`. A caller with no name has no place in the queue, as it had no usable one before.
