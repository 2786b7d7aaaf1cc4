# A flood defeated the guard of a port (T115)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Another user of the host wrote to a tunnel's port and reset the connection, and the coflow failed. [A program in the kernel](a-reset-writer-was-taken-for-a-stranger.md) was meant to prevent that.

**Cause.** The program noted every SYN on the loopback interface in one table, so a flood pushed out the note that mattered.

**Fix.** The program knows each port's owner. It notes only other users' SYNs to those ports, and after 16 at one port it drops them. A port takes no SYN before it is guarded.

**Cost.** Another user's seventeenth attempt at a port times out, and the owner is not told of it. Each port costs three more system calls.

**Tests.** `tunnel`: `TestAnotherUsersFloodFailsNoCoflow`.
