# A test lost the pipe that its agent waited on (A100)

2027-01-05

**Found by.** A run of the tests.

**How it showed.** In one full run on crowded cores, the tests of `internal/agent` never ended. An agent's `Close` waited for a call that was opening its file `acks`.

**Cause.** The test imitates a hung disk with a pipe in that file's place, and frees it at its end by opening the same path. The stacks show that the agent had just renamed a new file over the pipe, so the test opened that file, and nothing freed the call.

**Fix.** The test keeps a second link to the pipe, and holds it open until the agent has closed. Its load and its checks are the same.

**Cost.** None. The product has not changed.

**Tests.** `TestAHungDiskHoldsUpNoFlow` and `TestASuccessWaitsForASlowDisk` in `internal/agent`. The hang is rare: 150 more runs of the old test did not show it.
