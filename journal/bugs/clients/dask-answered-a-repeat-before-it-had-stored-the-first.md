# Dask answered a repeat before it had stored the first copy (E9)

2027-01-09

**Found by.** The developer who mended E1, while checking whether Dask's barrier really shows that each receiver has its bytes.

**How it showed.** A shuffle through tunnels succeeded with wrong checksums, when agents were restarted while the workers were slow to store their shards.

**Cause.** A receiver notes a shard as seen, and then stores it on another thread. If the connection breaks meanwhile, the sender repeats the shard, and Dask answers the repeat at once.
The barrier passes, and the output is read without that shard. The fault is in Dask 2026.8 itself, but plain connections seldom break, and tunnels do at each restart.

**Fix.** The connector holds each answer back until all shards that came earlier are stored, and fails it if one of those has failed.

**Cost.** An answer may wait for another sender's shards. That was not measured.

**Tests.** `TestDasksBarrierAwaitsShardsThatWereSentTwice` in `test/engines`.
