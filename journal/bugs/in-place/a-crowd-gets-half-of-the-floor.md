# A crowd gets half of the floor (T400)

2027-01-09

**Found by.** An independent tester.

**How it shows.** 300 busy connections shared a port of 80 Mbps. With the sender's agent dead they moved 54% of the floor, and with the receiver's 82%. Single ones stood still for up to 8.9 s (emulated, one run of 10 s each).

**Cause,** by reading. Each connection draws lots for whole segments, separately for its ask, its credit and its sending, and only when a packet passes. It is paid for at most 200 ms, and draws nothing at a stage while the one before has won nothing.

**Fix.** Nothing is drawn. Each connection saves up for a segment, and any may take what the others leave. The crowd now gets 94 to 100%, and its longest gap is 1.1 to 1.4 s, of which a fair round takes 0.65.
[A grant counts until it is used or has expired](../../decisions/grants-count-until-they-expire.md) has the options.

**Test.** `TestACrowdGetsTheFloorWhileItsAgentIsDown`.
