# A closed pool refused megabytes of orders to nobody

2027-01-09

**Found by.** CI, in which `TestAPoolThatHidesItsOrdersHoldsUpNoSealAndLosesNoMove` once left an agent that did not stop within 20 s.

**Cause.** No loop was endless, as we had first feared. An agent that hangs up on a pool still reads its orders, since a move among them may stand for lost bytes. The sockets held 280,000. It decoded each, and encoded a refusal that it could not send. Seals and the agent's stop waited for that. With the race detector, the test took 35 s on idle cores.

**Fix.** After the hang-up it sends no events, which alone gave 22 s, and skips lines that cannot be a move, park, close or release.

**Test.** `TestAPoolThatHasHungUpWorksOutNoRefusals`.
