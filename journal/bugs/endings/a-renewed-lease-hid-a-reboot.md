# A renewed lease hid a reboot (A131)

2027-01-06

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** A search for tests that fail by chance.

**How it showed.** `TestALaterLeaderKnowsWhichCoflowsAreYoungerThanAnUnheardReboot` failed once in about 140 runs on crowded cores. A coflow completed although its entrance had rebooted since its registration,
and so might have lost bytes. With a pause of 20 ms planted before the leader's renewals, 12 runs of 21 failed. A large cluster needs no such help: its new leader takes a while to read all first reports. `a4e0ee0` had this too.

**Cause.** A new leader renews the leases of hosts whose first reports still wait to be read. Until it has read one, it holds a placeholder for the host's records, which covers every coflow.
The renewal passed that on as a fact. The agent wrote it into its ledger, and repeated it to this leader and to all later ones.

A renewal could also note a host's new agent, if the leader had heard the last one and never given it a lease. The new agent's first report then passed for the old one's, and inherited its records.

**Fix.** A lease says nothing of a host's records until the leader has read a report from that host. A renewal notes an agent only if the leader has heard none there.
With the same planted pause, 20 runs of 20 pass.

**Cost.** In the second case the new agent gets its lease only once its report has been read. A ledger that an earlier build has misled stays so, for the coflows from before its host's last reboot.

**Test.** `TestAFirstReportShowsARebootToALeaderThatHadNoSessionWithTheHost` in `internal/sched/plan`. Renewals no longer pass through the planner. The simulator renews no leases, and so could not have shown this.
