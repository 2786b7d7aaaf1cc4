# A witness's pause spoils a graceful restart (VF8)

2027-01-09

**Found by.** An independent tester, under random faults.

**How it shows.** One of three members is dead. Another is stopped while the third pauses for 0.6 s. Its next run waits for the dead one.

**Cause.** A member that stops counts whoever is silent for 250 ms as absent. With too few left, it gives no shutdown notice.

**Fix.** A member that has too few witnesses, and whose silent peers could make up the number, goes on asking for the 2 s that it already allowed its witnesses. Only the time of the choice changes, so the notice's invariant is untouched.
On real processes, with a pause of 1.2 s, the first restart left no leader before the fix. Three in a row now recover.

**Cost.** The last running member of a cluster takes 2.1 s to stop, where it took 0.3 s. A witness that is silent for longer is still absent, and two absent members of three are C10.

**Test.** `TestAGracefulRestartOutlastsAPauseOfItsWitness` in `consensus`.
