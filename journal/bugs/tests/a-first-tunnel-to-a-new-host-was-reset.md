# A first tunnel to a new host was reset once, for no known reason (A191)

2027-01-06

**Found by.** A full run of CI, on `9dc4327`.

**How it showed.** `TestAJoinTokenCannotTakeAnotherMachinesDNSName` failed before its attack began: the first tunnel to a host that had just joined was reset. The test had lasted 12 s, which fits an entrance that had no answer for 10 s. That host's log is not kept.

**Cause.** Not found. It may be in the agents, in the test or in the machine.

**What was tried.** The test ran about 1,800 more times, with up to 60 copies at once, and 24 of those times beside the tests that CI runs with it. The reset never came again. Eleven runs failed earlier and in another way: the copies share one address, and drew each other's ports. CI runs only one. Nothing was changed.

**Test.** None is marked. With no cause and no repeat in those runs, it could fail only by luck.
