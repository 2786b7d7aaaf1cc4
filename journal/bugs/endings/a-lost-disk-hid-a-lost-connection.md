# A lost or old disk hid a lost connection (T22)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coflow completed although an upload was lost. No leader had heard of the connection, its entrance came back with an old or empty disk, and its exit had never seen it, was the same host, or had lost its disk too.
About 1 seed in 300 of `torture --scale 250` showed it, such as 700432 and 700678.

**Cause.** The leader guessed in four ways. It took an old disk for a current one, since nothing on a disk can show its age. It took the exits' silence for proof, though a program can write to a port and leave before any exit hears of it.
It took one known connection for all of them. And it vouched for an agent that came back within 2 s of its predecessor's last report.

**Fix.** The ledger of [tallies](a-lost-upload-made-a-complete-coflow.md) has moved from the disk to the machine's memory: a tmpfs, beside the socket or in `/dev/shm`. Such a file is current or gone, and never old.
So a kill, an empty disk and an old disk now lose no tally at all, and a connection waits for no disk.

Each report says how far back the ledger goes. If that is less far than a coflow, on a host that may have been its entrance, the coflow fails, unless its seal accepts broken connections. No other host's word makes up for it.
That also ends [the wait for every host](../counts/a-silent-exit-hid-a-lost-tunnel.md), in which any dead host blocked such a coflow.

A host's very first agent has no ledger either, and must fail nothing. An agent that finds no trace of another, in memory or on disk, is *blank*, and takes no connection for a registered coflow until it has had a lease.
So a leader that is the cluster's first, or has itself seen the host join, knows that a blank agent of a host that it has never heard has no past. It tells the agent so.

**No wall clock.** The ledger's age is on the monotonic clock, and a leader uses it only for coflows that it has itself given their first tickets. For all others it goes by IDs, which are given out in order.
Each leader tells an agent the first ID that it knows to be younger than the ledger, and the agent keeps that in the ledger.

**What was rejected.**

- Telling an old disk by its inodes or times. A restored snapshot has the same ones.
- Recording each connection on a second machine before its first byte. That costs a round trip for each, stops a host that is cut off, and still fails when both disks are old.
- Keeping the ledger on disk, and failing whenever it cannot be proved current. It never can, so every kill would fail its host's coflows.

**Cost.** A reboot now fails each active coflow with a strict seal that names the host, or names no hosts, even if nothing was lost: a reboot with a good disk looks just like one with an old disk.
So may a coflow that was registered after the reboot, if its leader is replaced before it has heard the new agent, since no later leader can tell which came first.
An agent with no tmpfs, as on macOS, has that cost at each restart. So has the first start after an upgrade, and one in a new container whose socket is not on the node's `/run`.
So has a host whose first agent is first heard by a later leader than the one that added it. A blank agent that reaches no leader refuses connections with `no_coordinator`.
Connections no longer wait for a sync. Reports and leases have other fields. The file `connections` of the data directory is read once, and removed.

An independent reader found five more ways, T100 to T104, which have [their own entries](../README.md).

**Tests.** In `internal/agent/tunnel`: `TestTwoOldDisksHideNoLostUpload`, `TestNoLossOfItsEntrancesRecordsHidesAnUploadThatNobodyElseSaw` and `TestARebootFailsOnlyTheOlderCoflowsThatMayHaveHadAnEntranceThere`.
In `internal/sched/plan`: `TestRecordsThatAreLost` and the tests after it. `TestWhichLedgersAnAgentTrusts` in `internal/agent`.
