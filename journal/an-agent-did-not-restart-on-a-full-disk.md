# An agent did not restart on a full disk (D8, in part)

2027-01-05

**How it showed.** The agent stopped with "tunnel API: no space left on device". On a read-only disk it said "address already in use".

**Cause.** It truncated and rewrote the file with the tunnel API's address at each start, and a failure was fatal.

**Fix.** The file is left alone if it is right. Otherwise it is replaced whole, and a failure is a warning. It costs nothing. The read-only case is still open, but its error now names the cause.

**Test.** `TestAnAgentRestartsOnABadDisk` in `test/disks`.
