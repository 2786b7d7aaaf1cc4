# An interface that comes after the agent is never taken up (W1)

2027-01-09

**Found by.** An independent tester.

**How it shows.** With `flannel.1` listed and made just after the start, not even `eth0` is scheduled. `/readyz` passes.

**Cause,** by reading. One missing name fails the load, which is never repeated.

**Still open;** no fix has been tried. The agent already follows interfaces that are made again, and could start with those that exist.

**Test.** `TestAnAgentTakesUpAnInterfaceThatComesAfterIt` is expected to fail.
