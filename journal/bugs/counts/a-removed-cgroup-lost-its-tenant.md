# A removed cgroup lost its tenant (ZW5)

2027-01-10

**Found by.** A tester of the outside world.

**How it showed.** A job ended while its agent restarted, and its cgroup was removed, as systemd and YARN do. Most of its bytes went to the default tenant. With no fault at all, so did 10 to 15% of a row of short jobs.

**Cause.** A socket knows its cgroup by a number, and the agent finds numbers by searching the cgroups that exist.

**Fix.** A small program on the tracepoint `cgroup_rmdir` keeps the paths of the last 8,192 cgroups that were removed. It is pinned, and so runs while no agent does. Each search matches those paths too. Only a host with rules for cgroups has it.

At first the search itself loaded the program. On crowded cores the new test then failed once, since its first job ended during that load. The program is now there before the first connection is intercepted.

Keeping the last search's answers, even on disk, would not do: a short job's cgroup can come and go between two searches, or while the agent is down.

**Cost.** About 3 MB of the kernel's memory. The paths start at the machine's root, so an agent that sees only a part of the cgroups matches none of them.

**Test.** `TestACgroupKeepsItsBytesThroughARestartAndItsRemoval` in `internal/agent/inplace`.
