# An empty batch made a kernel's book look old

2027-01-10

**How it showed.** One of some 450 random stories of claims and faults billed 377,043 of 608,307 bytes, and `usage` did not call itself a lower bound. The same story did so in one of four further runs.

**Wrong guesses.** The story wipes the agent's disk, and its bytes have no tenant for a while. So we first suspected that the agent knew no host, and let the connection go. A log of each commit showed the bytes safe in the kernel's book until the first lease came.

**Cause.** Every agent sends a first batch, even an empty one, so that the log shows which disks are old. But the book named only batches that had something in them.

1. An agent sends its empty first batch, and is killed before a lease confirms that. Its kernel's book does not have its name.
2. The next agent bills some bytes, hears no leader, and is killed too.
3. The third hears that the log's last batch is by an agent of which its book knows nothing. It takes the book for an old disk's, and drops every batch in it.

| option | verdict |
| --- | --- |
| A kernel's book is never taken for old. | Not built. An agent that could not load its programs goes by the disk, and a wipe after that would bill twice. |
| The version rises when the empty batch is sent. | Not built. The kernel would have that only a step after the report. |
| Dropping a batch makes the ledger a lower bound. | Not built. It is true, but the bytes would still be lost. |
| **The book names an owed batch from the first lease on.** | **Chosen.** The kernel takes that version before the report. A successor may then send one empty batch more. |

**Test.** `TestBillsOutliveAnAgentThatSentOnlyItsFirstBatch` in `sched/host/usage`, which fails on the old code.
