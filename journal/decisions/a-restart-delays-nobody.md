# A killed or stopped leader delays calls for tens of milliseconds

2027-01-10

Status: current

## The problem

A call that met a failover waited 0.2 to 2.2 s at a kill, and up to 0.5 s at a planned stop, although that already handed over. The targets were 300 and 50 ms.

**The floor.** A hand-over takes the commit of what is in flight, a vote on two disks, and the new term's first entry. The repeated call then takes a commit of its own. That is five syncs and as many round trips in a row, or about 5 ms here.
A process's death is known to its peers one round trip later. A silent machine costs the election timeout, 150 or 250 ms, which we have left alone.

Two waits stood above that.

1. Followers waited out the timeout, even when the leader's connections had closed.
2. Every answer shows a count. So each call about an older coflow, and each registration of a home's ticket, waited until the new leader had heard its hosts and saved a checkpoint. With one dead host that is a whole second.

## Options

| option | verdict |
| --- | --- |
| Stand when the leader's connection breaks. | A leader that is merely slow closes connections too. |
| **Dial again at once, and stand if the port refuses.** | Chosen. A follower that a firewall refuses deposes nobody, since a pre-vote needs a majority. |
| Answer at once, and withhold the count. | [Tried before:](a-count-is-shown-only-when-it-is-known.md) jobs then see -1 in ordinary failovers. |
| The leader saves a last checkpoint before it hands over. | It would not help a kill, and calls would wait for that. |
| **Show the log's count, if the last leader vouched for it and was heard within a second.** | Chosen. |

**Why the last is enough.** A leader that vouches says that the log has every byte which its hosts delivered over 0.9 s ago, and that no ticket with older bytes awaits its admission. That is the promise, and counts have always rested on it for a host that dies with the leader.
Waiting for the living hosts only made counts fresher. It still does after a longer gap, in which flows have run on unreported. Counts that the last leader still waited for itself are withheld as before.

## Results

`bench control --failover`, with connections, on three cores that the coordinators and the load shared. These are the longest registrations, in ms.

| synthetic agents | stop | before | after |
| --- | --- | --- | --- |
| 100 | kill | | 26; 30; 43; 58; 60 |
| 100 | planned | | 35; 42; 46; 61; 219 |
| 400, with the cores full | kill | 969; 1,210 | 488; 577 |
| 400, likewise | planned | 753; 869 | 251; 476 |

On a quiet machine of 32 cores, at `d776c07e`, one run each. That build did not print the longest wait.

| synthetic agents | stop | until every agent had a new lease, ms | registration p99, ms | expired leases |
| --- | --- | --- | --- | --- |
| 2,000 | planned | 155 | 9.0 | |
| 10,000 | kill | 206 | 281, or 85 outside the election | 0 |
| 20,000 | kill | 702 | 5,458, from a backlog of the burst before it | 0 |

Each change by itself: the first takes the election from 150 or 250 ms to 26 ms, from the first "no leader" to "leading" in the members' logs. A planned stop gains only from the second, which took 0.4 to 0.5 s off at 400 agents.

With 1,000 agents on those cores the longest call still took 0.55 s. The new leader was ready after 21 ms, and then used under one core while little reached it for 250 ms. So the load's one process was the limit, as it made every agent's full report and repeated every wait at once.
