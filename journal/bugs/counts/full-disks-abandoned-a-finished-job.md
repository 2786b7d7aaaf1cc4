# Full disks abandoned a finished job (S43)

2027-01-06

**Found by.** A tester who followed earlier testers' leads.

**How it showed.** All flows had arrived, and the job was trying to seal. The coordinators' disks were full for longer than the idle time-out. Once space was freed, the coflow failed as abandoned, because "it was never sealed". With all coordinators dead for as long, it completed.

**Cause.** A leader that cannot write goes on leading if nobody else can write either, and its planner went on counting idle time. The ending was fixed in memory, and was committed ahead of the seal's next try.

**Fix.** Idle time stands still while a checkpoint has been waiting for the log for over 4 s, which is the sign that already tells agents to keep their marks.
In a quiet cluster the only checkpoints are those of idle times, so these now come closer together as the time-out nears.

**Cost.** A coflow that really is abandoned fails that much later. One that rests until its time-out costs about ten more rows in checkpoints.
The time until the leader notices still counts. So a log that stops in the last 6 s or so of a coflow's time-out does not save it. That is [S47](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues).

**Three ideas for S47, on paper.** None has been built. Waiting until a late checkpoint would have shown itself makes every abandonment about 5 s late.
Holding abandonments back while any write is slow only narrows the window, to about a second.
Abandoning only after a checkpoint that began after the time-out is durable would close it, but not alone: when the log goes on, that checkpoint overtakes the seal's next try. The time of the stop must be given back too, within a bound for disks that are always slow.

**Test.** `TestAFullDiskAbandonsNoCoflow` in `internal/coordinator`, and `TestTimeInWhichTheLogTakesNothingIsNotIdle` in `internal/sched/plan`.
