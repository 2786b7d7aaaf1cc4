# A record follows its coflow

2027-01-10

Status: superseded by [a search that joins all of a coflow's records](late-records-are-joined-on-reading.md)

## The problem

A record was made once, 2 to 5 s after the end. But a host may bring a count's bytes, and a home its coflow's name, at any later time (ZC5, ZC11).
Parcels never change, since members copy them by their spans.

## Options

Only the last two were built.

| option | verdict |
| --- | --- |
| Wait until the count is final. | While one host is dead, no count is: each may reopen when it returns. The wait would also outlast the 15 s that a failover names as a gap. |
| Give every coflow in doubt a record of its own. | One dead host would turn all tiny coflows into records, and push the week out of the store. |
| Remember in the leader what it has written. | The next leader could not follow, and a host that returns after a day has outlived several. |
| Ask the store, and take the coflow out of any sum of its run and time. | Sums overlap in time. We thought that either would do, but the first seeded story had 53,965,167 bytes for 53,722,407: the wrong sum had too few to give up. |
| **Ask the store, and have a sum list its coflows that may still change.** | Chosen. |

## The rule

The registry tells the leader of each change of an ended coflow, with what it was before. The leader searches the store for the coflow's record, or else for the sum that lists it.
A revision has the same place in a list as what it revises, and the latest wins. A sum whose last coflow has left is revised to nothing, and is in no answer.

A leader may die with a change undone. So the next rechecks each tenant's last 2,000.
A search stopped after twice its page's records, since a coflow had at most two. It now counts coflows.

## Cost

- A count that settles within 5 s costs nothing. Later ones cost a search for each tenant and 10 s of endings, up to 32 searches a second, and a record each. A count that goes on rising is revised every 10 s. Revisions use up their tenant's 50 records a second.
- A sum takes one to three bytes for each coflow in doubt, up to 1,024 of them. That is none while all hosts report, and all while one is dead.
- A new leader reads the records of up to 2,000 coflows for each tenant, in the background.

## What is left

- A leader that dies within 10 s of a change leaves it undone if the coflow has been forgotten, or only adds bytes to a sum. Those still say "at least".
- A coflow that its sum does not list, since that is full or from an earlier release, gets its record if it turns out large, and stays in the sum too (LG2).
- A search by the old name still finds the record with that name (LG3).
- A coflow that leaves a sum lacks the waits that its hosts told late.
