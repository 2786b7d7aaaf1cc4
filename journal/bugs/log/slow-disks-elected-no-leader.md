# Five members on slow disks elected no leader (D7)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With 1.2 s for each sync, the cluster worked until it lost its leader, and then found none.

**Cause.** A candidate counted votes for 1 s from its request, and a vote must be synced first. The guard waits that window out, so a longer one would delay every restart beside a dead member.

**Fix.** The window stays, and the candidate renews its requests every 250 ms. A vote repeats the time of the latest request, which proves that the voter still remembered it then. The candidate holds
votes back from the library until a majority of them are under 1 s old. An election's timeout also allows for two writes as slow as the member's own. The special window for three members is gone.

**Cost.** One more field between members. An election on fast disks is as before.

**Tests.** `TestSlowDisksElectALeader`, in `test/disks` and in `internal/consensus`.
