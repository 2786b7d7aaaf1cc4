# Late records are joined on reading

2027-01-10

Status: current. It replaces [the revisions](a-record-follows-its-coflow.md).

## The problem

A leader read the store, worked out a difference, and wrote a sum anew. That is right only if its store is whole, and if it knows what the coflow had put into the sum.
Neither holds after a failover. A second reader found [five ways](../bugs/counts/late-counts-and-failovers.md) in an hour, and we had listed two more ourselves (LG2, LG3).

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Mend each: list bytes in doubt, recheck whenever another leader's parcel comes, prefer more bytes. | The answer is wrong until each recheck, and for good if that leader dies. Two leaders' revisions of one sum still lose one. |
| Put records into Raft's log. | That ends all doubt, at 440 bytes a coflow in every snapshot's way. It was [refused](yesterdays-records.md) for that. |
| List only the coflows in doubt. | An exact count can reopen, and a new leader remakes a coflow that a crowded sum has. Each needs a rule of its own. |
| **List every coflow, write only facts, and join them in each search.** | Chosen. |

## The rule

- The leader under which a coflow ends writes it once: a record, or an ID and its bytes in a sum. What the log applies after a term's end is not that term's.
- All that is written later is *late*, and says what the log says. A tiny coflow's risen count goes into a list of corrections, which no answer shows.
- A search looks up the late records of the IDs that it has found. The highest count wins, a real name beats `ticket-ID`, and first-hand times beat remade ones. A coflow with a record leaves its sum, with exactly its bytes.

The join ignores order and repeats. So asking the store before a late write only saves room, and a store that lacks parcels makes no answer wrong.

## Cost

- A sum takes 2 to 6 bytes for each coflow, or about 1% of a record. A sum of 1,024 is closed, and another begins.
- A file with late records has one more table. A search reads it only where the IDs overlap, so a history with no late record pays nothing but the sums' decoding.
- A renamed tiny coflow has a record of its own.
- On crowded cores, with 150,000 records, a sum of 20,000 took 198 and 307 ms where it had taken 118 and 243. The other searches differed by less than their noise. Ten million were not timed again.

## A wrong guess

We thought that a tiny coflow of which the store knows nothing needs only a correction. In the new stories about one seed in ten then kept the name `ticket-ID`, since a cut-off leader's record came afterwards. A change of name is now always written.

## What is left

- A leader that dies within a second of a tiny or forgotten coflow's new name leaves it unwritten, unless the next finds the record and still has the coflow in its log (HJ2).
- A sum keeps the waits of a coflow that has left it, and its "at least".
- A sum of release 0.4.0 lists nobody. A coflow that may be in one gets no late record, and that sum says "at least".
