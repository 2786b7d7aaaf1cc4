# A reader of the rules for ends, counts and grants

2027-01-09

A second reader, who wrote none of them, read the changes to existing tests, audit rules, models and promises from 0c48c9b8 to 96b96d72.
The verdicts are model-labelled. They are by reading, unless a run is named, and each run was made once.

## Changed checks

| change | verdict |
| --- | --- |
| The simulator runs protocol 13 in place of 12. | **Rejected** as a replacement. It followed failures, and every upgrade runs 12. With 12 put back at 30e90961, five short tests fail, and three of them break `complete_after_ack`: coflows are unverified with no fault on their hosts, or active 10 minutes after their seal. Those need marked runs. |
| T320's test counts bytes, and no longer watches for 30 s. | **Rejected** as a replacement, since a late release would pass. The old body passed in a run, and should stay beside it. |
| Go's fetches, a library's calls in turn, and Python's exception after an answer in HTTP | Looser but right. They demanded U2, VD3 and VD1. QD3's test now demands an error in place of a hang. |
| A late watermark, a forgotten count, a restored coflow's date, and a lease's rows | Looser but right. They demanded N110, VC6 and GA9. N110's row also passed with its former minute, given a full report. |
| U6's test asserts the limit. P129 counts a keep-alive. | Looser but right. U6's proof was accepted before, and the old P129 forced U19. |
| 14 seeds and `TestAnAbortHidesNoFinishedFlow` are now marked. | Stricter. The audit's excuse for C160 is gone, and each keeps a twin that must pass. |
| Tests with no capabilities trust ends. | As strict, since a new test has the default. |
| `TestFinishingTheUpgradeSavesEachRetry` is replaced. The test of usage ends with failovers. | As strict. The first still passed, and so did the second without them. |
| The model of the kernel, the trace of lanes, RA5's signal, removed marks, and all else | As strict. |
| P13 leaves out a host that has booted since. | The promise's words are unchanged. This cost of VB13's fix lacks a row among the known issues. |

## Arguments that no fix exists

| bug | verdict | left to try |
| --- | --- | --- |
| U23 | Accepted. Nothing promises secrecy by default, and the manual already said when to encrypt. | |
| C150's rest | Accepted, as a conflict within P147. | |
| GC4's rest | Accepted. A removed key leaves no trace, and `join` names the keys that it takes. | |
| QD3, VD2 | Accepted. A failed try makes the same calls. | |
| QD5 | Only while asyncio is left alone. | Take the transport's own close for the job's word. |
| OB3's rest | **Rejected.** The rows' owner is unknown, but they need not be shown. | Keep doubtful rows for administrators, and say so to the tenant. |
| U2's rest | **Rejected.** Failing the first example is a price, which `exactly_once` allows. The Go half has no marked test. | One rule for any number of connections, and a `send` that runs its producer. |
| N30, N32 | Only with no leader, and disks that are lost or hung. | Release bytes in batches at each heartbeat, or keep a third agent's copy. Wait for slow disks. |
| T346 | Only while the agents are dead. | Grants after a sync. |
| U9, N110, N111 | No proof. | A release that waits for its answer, watermarks in the log, and a bound on widening. |
| VB13's rest | Only for an empty or old disk. | Fences on the disk too, used only to refuse. |
| AB5's rest | Only for older agents. | Newer ones refuse retries under an older leader. |
| G111 | **Rejected.** It covers pauses near 1 s, and not the 0.6 s that is listed. | Earlier probes, and a minimum for streams. |
| O5 | **Rejected.** It rules out only two designs. | Remove the programs on a downgrade, or have them stand down beside older ones. |
