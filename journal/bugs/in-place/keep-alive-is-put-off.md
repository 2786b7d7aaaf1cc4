# Keep-alive is put off after the other host dies (ZK16, open)

2027-01-10

**Found by.** A tester of the kernel path.

**How it shows.** With a keep-alive of 70 s, plain TCP gave up after 73 s, and an unclaimed connection after 140 s.

**Cause.** The socket gets a segment in the dead peer's name, which starts its timer again. In three runs the first late one came 32 to 35 s after the death.

**Still open;** no fix was built. What sends it has not been traced. `resume` is the likely source.

**Test.** `TestNothingPutsAKeepAliveOffLongAfterItsPeersDeath` is expected to fail. It watches for that segment, and does not wait for the keep-alive itself.
