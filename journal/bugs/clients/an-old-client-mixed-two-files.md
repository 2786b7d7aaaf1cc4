# A client of 0.1.0 could mix two files (K6)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A sender died with its agent, and was run again with another file. With a client of 0.1.0, the reader got the start of one file and the rest of the other, and every command exited 0.

**Cause.** Messages had gained a writer's ID, and their version was still 4. So the old client was accepted, and all its writers looked like one.

**Fix.** Every connection to an agent now begins with an exchange of protocols, and protocol 8 is above all earlier numbers. We ran clients of 0.1.0, and of the last commit before 0.2.0, against this agent: both exit 1 and name the mismatch.

**Cost.** Clients and agents must go from 0.1.0 to 0.2.0 together.

**Tests.** `TestAClientBefore020OpensNoFlow` in `test/e2e`. `test/releases/mixed.sh` runs the first case with real old binaries, in a clone that has its history.
