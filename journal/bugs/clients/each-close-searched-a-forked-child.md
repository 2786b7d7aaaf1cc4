# Each close searched a forked child (T206)

2027-01-06

**Found by.** A tester of [T142's fix](../endings/closing-many-sockets-of-asyncio-took-minutes.md).

**How it showed.** A Python job had forked one idle child. Closing 1,000 asyncio writers then blocked its loop for 14 s.

**Cause.** Each close read the child's descriptors, although asyncio's close ends no stream in any case.

**Fix.** That search comes last.

**Cost.** None.

**Test.** `TestHowAPythonBlockEnds`: `asyncios_close_asks_no_child_for_its_descriptors`.
