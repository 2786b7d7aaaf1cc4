# An outage took both records

2027-01-10

Status: traced; a [limit of the design](../../decisions/counts-that-nobody-can-know.md) (N30, N32)

**How it showed.** Seed 9131004 of `torture --scale 250 --transports in-place` broke `service_rollback` for 15 coflows (LT2). So did 610113, 7610104, 7610122 and 16101036, among 300 fresh seeds.
Each has an outage of half a minute or more in which agents lose their disks. The next leader hears every host, and is soon lost too. The check then asks for every byte that was ever delivered.

**The wrong guess.** The simulator's leader withholds no count, so we suspected an answer that the real one would have held back. But the short counts came over 2 s after every host had reported, and a later look found no more.

**The record of 9131004.** We printed the log's watermarks, and each agent's before each loss and at the outage's end. The outage began at 7.0 s. Hosts 0, 2, 1 and 5 lost their disks at 9.2, 20.0 (and 37.8), 34.1 and 45.8 s, and host 4 its power at 25.4 s.

| coflows | what the count lacks |
| --- | --- |
| 11 | Whole flows from 0 to 1, or between 2 and 1 or 5, to the byte. Each ended in the outage, before either host lost its disk. |
| 53251, 135169 | The part of a flow from 0 to 1 that is above the log's watermark. |
| 20483, 61444 | What host 4 had not synced of flows from 1, 2 and 5, which later lost their disks. |

For the last four, the highest surviving watermarks add up to the count that was shown: 3,456,263, 2,564,549, 111,887,279 and 44,939,418 bytes. Every count was flagged as a lower bound. No count lacked a byte from before the outage's last checkpoint.

**The other seeds** were sorted by [a change to the audit](an-outage-took-both-records.patch). It leaves out only the bytes of a flow whose hosts both lost their records after its last byte, and before any leader answered. With it, none of the five records has a breach.
The promise covers flows "whose agents were in contact with the old leader", and these flows' agents had died before its term. But the change asks less than the present check, so it is not applied, and such seeds go on failing.

**One more, with no outage.** On later code, seed 7610143 lacked one segment of one flow, in a flagged count. It had arrived 52 ms before its receiver rebooted. Its sender's agent froze 117 ms after that, and its host rebooted before it woke. No leader heard agents then. We read that as N32 from the faults' times, and did not print the watermarks.
