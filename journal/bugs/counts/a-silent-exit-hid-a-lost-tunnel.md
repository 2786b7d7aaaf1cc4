# A silent exit hid a lost tunnel (N14)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** Seeds 700093 and 700241 of `torture --scale 250` showed a coflow complete, although its tunnel had delivered only a part.

**Cause.** Both ends of the tunnel were cut off from the coordinators for over five minutes, and the entrance lost its disk meanwhile. So only the exit knew of the connection.
A leader [waited for such exits](../endings/a-lost-upload-made-a-complete-coflow.md) only in the first 30 s of its term, and only for hosts that it had never heard. The entrance came back first, with nothing to report.

**Fix.** Silence is never evidence. If an entrance has lost its disk while no leader heard it, the coflow completes only once every host has reported since that loss.

**Cost.** If another host is down for long at that time, such a coflow fails as abandoned, even if nothing was lost. The reason names that host. Removing the host ends the wait.

**Since then** [a stricter rule](../endings/a-lost-disk-hid-a-lost-connection.md) has replaced the wait, and its cost.

**Tests.** `TestNoSilenceOfAnExitCompletesACoflowWhoseEntranceHasLostItsDisk` in `internal/sched/plan`.
