# Records of ended coflows, outside the log

2027-01-10

Status: current

## The problem

A platform engineer's trial could not say why a query had been slow the day before. An ended coflow was forgotten after five minutes, and where its time went was lost with the leader. A large cluster ends thousands of coflows a second, and Raft's log is its leader's bottleneck.

## Where the records live

| option | why not |
| --- | --- |
| In Raft's log and snapshots | A week is gigabytes, in every snapshot, and on the path of every registration. |
| On the leader alone, with searches sent to all members | A dead disk loses its term's records, and every answer waits for the slowest member. |
| The leader pushes to the others | It must then track each follower, and a second mechanism must fill holes. |
| **Each member pulls what it lacks** | Chosen. |

Each leader writes a stream, and a store keeps with each file the spans of streams that it has whole. A member tells another its spans, and gets the newest parcel that it lacks. That one call follows a leader, fills a new member, and replaces a damaged file.
The same spans give the gaps of an answer: any time that none covers. So no code has to remember that something was lost.

A record is made one to two seconds after the end, and pulled within another. A user who kills the leader just after a slow query would hit that window every time. So a new leader makes the records again that its store's gaps may hide, from the registry and from the rows that hosts repeat, and a search keeps the better of two.

## The library

| library | outcome |
| --- | --- |
| bbolt | Not tried. It reads through a memory map. A goroutine in a page fault cannot be stopped, so a slow disk would hold up the next garbage collection, and with it the planner. |
| Pebble, Badger | Not tried. They compact in goroutines of their own, in which we cannot recover from a panic, and in bursts on the log's disk. |
| **SQLite, translated to Go (`ncruces/go-sqlite3`)** | Chosen. It reads with `pread`, starts no goroutine, has checksums on pages, and its own memory is a slice with checked bounds. It adds 20 s to a cold build on three cores, and as much with the race detector. |

One file with all indexes would dirty a page for each live application in each second. So the newest file has one index, in nearly the order of arrival, and gets six more when it is sealed at 32 MB. Expiry then removes whole files, and damage costs one.

## Searching ten million

`go test -run - -bench Search ./internal/coordinator/history` writes a week of 40 uneven tenants: 4.4 GB in 136 files, at 29 µs a record with its making. These are means of three on one core of a busy machine, with the files in the page cache. A cold disk was not tried.

| search | ms |
| --- | --- |
| opening the store | 84 |
| the newest 100; ten minutes of five days ago; the same of one tenant | 2; 9; 16 |
| 100 failures | 53 |
| an ID, a name, one run of an application, or one that does not exist | 174 to 191 |
| the records for a sum: an application's week of 1,679, or the newest 20,000 | 223; 236 |
| a text or a state that nothing has | 503 to 636, for a page that ends early |

A look-up with no time opens every file, at 1.3 ms each. That is what stands in the way: a store of 100 GB would need several pages. A text has no index, so all pages of such a search together take far longer than a second.

## What it costs

| where | how measured | cost |
| --- | --- | --- |
| agent | `perf`, 4 hosts of `crowded` in place | 0.5 to 0.7% of its samples. In the simulator it is 3.4% of the core's. |
| leader | the same run | 1.1% of its samples, and 1.2 to 1.4% of a follower's |
| leader | `perf`, `bench control` with 500 agents | 0.6%. Three pairs of runs showed no difference: 1.35, 1.37 and 1.38 cores before, and 1.35, 1.37 and 1.29 after. |
| leader | 10,000 agents on a quiet machine, one pair | 4.76 cores before and 4.83 after; all three members 6.93 and 7.09. Registration's p99 went from 28 to 48 ms, which is within its usual spread, so one pair does not rule out a cost to Raft's syncs. |

Synthetic agents report no waits, so the last two leave those out.

With real connections on a listed port, a burst took 1.01 s alone and 2.19 s beside another tenant's giant. After a failover its record blamed that tenant for 1.18 s.

## Wrong guesses

- The first staged test blamed the "bystander", and we took that for a bug. Running the query beside each tenant alone showed that the bystander really delayed it, from 1.2 s to 2.0 s: a young giant was in the query's queue, and older. In all 12 such runs with a rival, the tenant that was blamed most was one that delayed the query by itself, or it had not been delayed. The test now stages a true bystander.
- The leader's own last span was taken as present, whatever the store had. A test that damaged the newest file found a lost record outside every gap.
- Leaving a tenth of the disk free was checked before a write, which then took half of that on a disk of 4 MB. The reserve now includes a file's size.
- A new leader first made the records of the last 8 s again. `TestRecordsMatchWhatJobsWereToldThroughFaults` had five leaders in 8 s, and 4 of 253 records were lost, inside a gap. It now goes by the gaps themselves.
- That test then found a coflow that was in no record and no gap. Its job had been told of the end before the planner had. A search now waits for one turn of the planner.

## Left open

- Under a load average of 167, the staged query took 30 s, and only 1 s of that was traced. The tenant was still the right one, but hosts that are starved of processor have no cause of their own in a record. Nor has a cap or an uplink.
- A tenant beyond its rate has no records recovered from before its last sum, since they would count twice.
- Searches run on the leader, one at a time, and can take one of its cores. A follower could answer for older times.
