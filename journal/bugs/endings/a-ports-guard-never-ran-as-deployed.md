# The guard of a port never ran as deployed (T114)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Another user of the host wrote to a tunnel's port and reset the connection, and the coflow failed. [A program in the kernel](a-reset-writer-was-taken-for-a-stranger.md) was meant to prevent that.

**Cause.** The files in `deploy/` granted no capability. Nor did the two that the documents named suffice: without `CAP_PERFMON` the kernel refused the program, which read stack that only a helper had written. Its test ran as root, with all of them.

**Fix.** The program clears its stack. The unit and the DaemonSet grant `CAP_BPF` and `CAP_NET_ADMIN`, and `doctor` warns if a host with tunnels lacks them. The tests take their capabilities from the unit.

**Cost.** The deployed agent has two capabilities, and `CAP_NET_ADMIN` is a wide one. A host without tunnels can do without them.

**Tests.** In `tunnel`: `TestAnotherUserFailsNoCoflow`, `TestTheDeployedAgentCarriesAProgramThatClosesAtOnce` and `TestTheDoctorSaysWhetherPortsAreGuarded`.
