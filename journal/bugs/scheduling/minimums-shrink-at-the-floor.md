# With no lease, minimums shrink although they fit (ZD2, open)

2027-01-10

**Found by.** A tester of confirmed data and shares.

**How it shows.** With a slice of 20%, a tenant with a minimum of 24% got 1.3% of the port over a minute.

**Cause.** At the floor `reviewMinimums` takes the slice off twice, also when no peer seems faulty. That leaves 1%.

**Still open;** no fix was built. The second slice is the room for such peers' flows, so it could go only while there are none.

**Test.** `TestAMinimumThatFitsTheFloorIsKept` is expected to fail. It gets 1.0%, and passes if the slice is taken off once.
