# ZO17: An emptied file of records was not copied again

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** A sealed file on the leader was cut to 0 bytes. Its records stayed missing until a restart, although the other members had them.

**Cause.** SQLite takes an empty file for a sound database, and says "no such table". Only the store's start took that for damage.

**Fix.** An empty file is damaged, whenever it is opened. To take SQLite's general error for damage everywhere would have done too, but a mistake in one statement could then have every file set aside.

**Test.** `TestAFileThatIsEmptiedWhileItsStoreRunsIsCopiedAgain` in `coordinator/history`.

**Cost.** None.
