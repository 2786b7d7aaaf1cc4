# A guarded upload crawled (XH3)

2027-01-10

**Found by** the second reader of the kernel's guard.

**How it showed.** With both agents down and 200 idle connections, each new upload got 0.04 Mbps, where the floor is 20.

**Cause.** A guard has no signal that tells its client's segment, and took its own socket's for that. Since [ZK15's fix](short-connections-passed-the-cap.md) the client's first window is tiny, and the server's TCP cuts its segment to half of that, or 1,024 bytes. Beside many connections a guard starts with room for one segment. That was less than the client's 1,448 bytes, so the client sent only when its persist timer ran out. By then the floor had forgotten the last payment, and the window never grew.

**Fix.** A guard goes by the largest segment that its socket has offered to take, rounded up to a unit of its window. No client sends a larger one.

**Cost.** Each new guard draws a whole segment from the floor, here 2,048 bytes in place of 1,024, whether or not its client sends.

**Test.** `TestAGuardedUploadGetsTheFloorBesideIdleConnections` in `agent/inplace`. Versions that measured only the rate mostly passed without the fix, since one lucky payment lets the window grow. So it now reads the client's window first. Without the fix, that stayed at 1,024 bytes in three runs of four.
