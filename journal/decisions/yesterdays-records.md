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

A record is made one to two seconds after the end, and pulled within another. A user who kills the leader just after a slow query would hit that window every time. So a new leader makes the records of the last 8 s again, from the registry and from the rows that hosts repeat, and a search keeps the better of two.

## The library

| library | outcome |
| --- | --- |
| bbolt | Not tried. It reads through a memory map. A goroutine in a page fault cannot be stopped, so a slow disk would hold up the next garbage collection, and with it the planner. |
| Pebble, Badger | Not tried. They compact in goroutines of their own, in which we cannot recover from a panic, and in bursts on the log's disk. |
| **SQLite, translated to Go (`ncruces/go-sqlite3`)** | Chosen. It reads with `pread`, starts no goroutine, has checksums on pages, and its own memory is a slice with checked bounds. It adds 20 s to a cold build on three cores, and as much with the race detector. |

One file with all indexes would dirty a page for each live application in each second. So the newest file has one index, in nearly the order of arrival, and gets six more when it is sealed at 32 MB. Expiry then removes whole files, and damage costs one.

## Wrong guesses

- The first staged test blamed the "bystander", and we took that for a bug. Running the query beside each tenant alone showed that the bystander really delayed it, from 1.2 s to 2.0 s: a young giant was in the query's queue, and older. In all 12 such runs with a rival, the tenant that was blamed most was one that delayed the query by itself, or it had not been delayed. The test now stages a true bystander.
- The leader's own last span was taken as present, whatever the store had. A test that damaged the newest file found a lost record outside every gap.
- Leaving a tenth of the disk free was checked before a write, which then took half of that on a disk of 4 MB. The reserve now includes a file's size.
