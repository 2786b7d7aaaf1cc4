# A block that gave up left its coflow in the queue (K9)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A block timed out while it waited for admission. Its coflow was admitted later, and held one of the tenant's places until it was abandoned.

**Cause.** Both clients registered before their clean-up began, and Python never learnt the ID of a queued coflow.

**Fix.** Both cancel the coflow when they give up, by its name if they have no ID. They first repeat the registration, since a search could overtake a request that is still on its way (K23). `forward` does so for a coflow that has no name.

**Cost.** `/v1/cancel` also takes a `name`. Giving up can take 5 s longer while there is no leader.

**Tests.** `TestGosCoflowLeavesNoCoflowWhenItGivesUpInTheQueue`, `TestGosCoflowWithdrawsARegistrationThatIsStillOnItsWay`, and the cases `giving_up` of `TestHowAPythonBlockEnds`.
