# A duplicate ended a failed stream cleanly (K45)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Python job wrote through `s.dup()`. After a write had timed out there, or when the job shut the duplicate down in `finally`, the server read a clean end after a part.

**Cause.** The duplicate knew nothing of its connection.

**Fix.** It tells the original of its writes, and asks it before a `shutdown`.

**Cost.** None.

**Tests.** The case `a_duplicate` of `TestHowAPythonBlockEnds`.
