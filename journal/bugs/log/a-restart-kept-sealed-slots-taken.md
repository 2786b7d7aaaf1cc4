# Seals freed no slot that a restarted home had inherited (ZC9)

2027-01-10

**Found by.** A tester of the core.

**How it showed.** An agent restarted in an outage while its quota was full. All its coflows were then sealed with `received`, and still no job got a provisional ticket.

**Cause.** The new agent knew only how many slots were taken, and not by which coflows.

**Fix.** An inherited coflow remembers its quota, and frees its slot whether or not a job has resumed that quota yet. Its record says so, for the agent after that.

**Test.** `TestASealFreesASlotThatTheLastAgentHadTaken` in `agent/homes`.

**Cost.** None.
