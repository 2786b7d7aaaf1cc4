# A clone answered the seal for its original (RC2)

2027-01-09

**Found by.** An independent tester who checked a record of requests.

**How it showed.** A second machine ran an agent from a copy of a host's directory. The real host was then cut off, and uploaded bytes that nobody read. The coflow completed.

**Cause.** The leader took each change between the two agents for a restart, and the silent one for dead.

**Fix.** Once each of two agents has come back after the other, the host's answers leave coflows unverified, with a reason that names the copy. That ends when a third agent starts.

**Cost.** The real agent must be restarted after the copy has been stopped.

**What is left.** The guarantees assume one agent for each host. A copy goes unnoticed by a leader that has not heard both. `doctor` does not name it.

**Test.** `TestNeitherOfTwoLivingAgentsAnswersForTheirHost` in `internal/sched/plan`.
