# A stopped survivor hid its agent's death (T112)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

An independent reader found this in [the survivor](a-move-died-with-its-agent.md).

A survivor that had been stopped kept a dead agent's sockets open for ever, so clients and owners never learned of the death. The kernel now wakes it when its agent dies.
It also kept a closed pool's socket open, which the agent now shuts down. Connections wait 0.5 s for a survivor that takes no messages, where they waited 3 s.

**What is left.** A survivor that a debugger or a freezer holds keeps the sockets until it is let go.

**Cost.** None.

**Tests.** In `tunnel`: `TestAStoppedSurvivorHidesNoDeathFromPrograms` and `TestAPoolEndsWhileTheSurvivorHasItsCopy`. In `agent`: `TestWhatAStuckSurvivorWritesLateIsNeverRead`.
