# One tenant's pool failed every tenant's coflows, and other faults of the survivor (T110 to T112)

2027-01-05

An independent reader found these in [the survivor](a-move-died-with-its-agent.md).

**T110.** A pool's owner left junk unread, or thousands of made-up tickets, and the agent crashed. Every tenant's older coflows then failed. So they did if the survivor died with the agent, as in a container, while anyone had a pool.
The only way to say that moves might be lost was to give up the host's whole record.

Now the agent notes which tenants have pools, and the survivor says whose it has read to the end. It reads each tenant's apart, within a budget. The host's record still begins anew,
but the ledger and each report say which tenants are *spared*, and how far back their records go. Whatever loses that list errs towards failure.

**T111.** A survivor that was killed alone was not replaced while any pool was open, so on a host with Spark hardly ever. Now another starts after 250 ms and is given the pools.
It writes no findings unless it has had them all. A port that was already idle is not handed over, and a crash fails its coflow.

**T112.** A survivor that had been stopped kept a dead agent's sockets open for ever, so clients and owners never learned of the death. The kernel now wakes it when its agent dies.
It also kept a closed pool's socket open, which the agent now shuts down. Connections wait 0.5 s for a survivor that takes no messages, where they waited 3 s.

**What is left.** A survivor that a debugger or a freezer holds keeps the sockets until it is let go. A hostile owner that holds back its orders can delay the first start after a crash by 2 s.

**Cost.** Reports have a new field, which is empty until such a crash. From then until a reboot it has an entry for each tenant that was doubted, and one more.

**Tests.** In `internal/agent/tunnel`: `TestJunkInAPoolFailsOnlyItsOwnTenantsCoflows`, `TestWithoutItsSurvivorAPoolCastsNoDoubtOnOtherTenants`, `TestASurvivorThatIsKilledIsReplaced`, `TestAStoppedSurvivorHidesNoDeathFromPrograms` and `TestAPoolEndsWhileTheSurvivorHasItsCopy`.
In `plan`: `TestRecordsThatAreLostForSomeTenants`. In `agent`: `TestWhatAStuckSurvivorWritesLateIsNeverRead`.
