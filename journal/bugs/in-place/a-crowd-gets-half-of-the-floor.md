# A crowd gets half of the floor (T400)

2027-01-09

**Found by.** An independent tester.

**How it shows.** 300 busy connections shared a port of 80 Mbps. With the sender's agent dead they moved 54% of the floor, and with the receiver's 82%. Single ones stood still for up to 8.9 s (emulated, one run of 10 s each).

**Cause,** by reading. Each connection draws lots for whole segments, separately for its ask, its credit and its sending, and only when a packet passes. It is paid for at most 200 ms, and draws nothing at a stage while the one before has won nothing.

**Still open;** no fix has been tried. One draw could pay both of a sender's stages.

**Test.** `TestACrowdGetsTheFloorWhileItsAgentIsDown` is expected to fail.
