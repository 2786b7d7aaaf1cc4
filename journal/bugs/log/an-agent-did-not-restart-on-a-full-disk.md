# An agent did not restart on a full or read-only disk (D8)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** The agent stopped with "tunnel API: no space left on device". On a read-only disk it said "address already in use".

**Cause.** It truncated and rewrote the file with the tunnel API's address at each start, and a failure was fatal.

**Fix.** The file is left alone if it is right. Otherwise it is replaced whole, and a failure is a warning.
On a read-only disk the old socket can be neither bound nor removed, and moving its default would change the path that jobs use. So the agent listens at an abstract address that is named after the old file, and clients try that when the file refuses them.
Any user could take such an address, so a client checks that the listener runs as the file's owner.

**Cost.** Until the disk is mended, streams work only for clients in the agent's network namespace, and the permissions of the socket's directory keep nobody out; tickets still do. A socket under `/run` avoids both.

**Test.** `TestAnAgentRestartsOnABadDisk` in `test/disks`; `TestOnlyASocketsOwnerCanStandInForIt` in `internal/net/sock`.
