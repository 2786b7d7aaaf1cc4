# A test's flood was too slow to reach the bound

2027-01-10

**Found by.** A run of the tests at a load of over 100 on 32 cores.

**How it showed.** `TestFloodsOfConnections` saw no connection pushed out of the members' port.

**Cause.** The test dialled 2,048 times in turn, and waited for a core after each. That took about 16 s, and the port gives a silent connection less than half of that. So it never held the 1,024 at which it pushes one out.

**Fix.** The test dials all at once. Its number of connections and its checks are the same.

**Cost.** None.
