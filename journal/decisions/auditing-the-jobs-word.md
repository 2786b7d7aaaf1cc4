# Auditing the job's word, named attempts and withheld counts

2027-01-09

Status: current

## The problem

[Only the job's word](only-the-jobs-word.md) now completes connections, a seal names the attempts that it awaits, and a count may be withheld. The three audits demanded the old rules, and had grown long lists of faults that might excuse a doubt.
They also let through what a run at 25 Gbps showed: [flows that fail with no fault](../bugs/streams/a-pause-of-the-disk-failed-all-streams.md).

The risk is that an audit of the new rules checks nothing. A product that believes the word passes any test whose load gives it, and one that withholds every count is never wrong.

## What is checked

| rule | options | chosen, and why |
| --- | --- | --- |
| the word | Check only that complete follows it. Or check the word too. | Both. The built-in audit demands that each connection had arrived, or been replaced, when the word was **given**. That is earlier than the old check at the completion, and holds our own loads to their part. |
| unverified | Allow it whenever the word is missing. Or keep the leader's duties. | The duties. It must not come while a connection delivers whose hosts are in contact, nor hide a loss that they saw. The outside audit still demands a fault for any doubt in the reason. |
| retries | Wait for those that a leader could have heard of. Or only for named ones. | Named ones, under any fault. The excuse for an attempt that was left behind went with the other wait. |
| errors | Guess from a sender that never closed. Or have loads say when they give up. | They say so, before they abort. A job that cancels after an error would otherwise hide that error. The same check catches an ending that cuts a flow off. |
| withheld counts | Allow them after any fault. Or until the leader has had time. | 3 s after each host could be heard. A lost leader's fault lasts until it returns, so the built-in audit starts the time at the next leader's first answer. Any host counts, since a leader cannot tell which ones a job has used. |

One check had to give way. The word can complete a coflow before any host has told its bytes, so a lower bound at that moment need not have each flow's size. An exact count still must.

## Excuses that are gone

| excuse | now |
| --- | --- |
| bytes that both hosts may have forgotten, in the built-in audit and as `count-unknowable` | None. A run in which [nobody can know](counts-that-nobody-can-know.md) a count's last bytes fails, and somebody must read it. |
| a slow allocation as a reader's stall, on busy cores | None. |
| no encryption in runs in place | A seed that encrypts does so in place too. Each claim must then be refused for that reason, before its first byte. |
| `connections-unnamed`, and six kinds of fault that could cause a doubt | A missing word is the only cause of unverified. |

## Wrong guesses

- The check of errors first failed 8 of 12 seeds of `torture`. The four that we read had an error at the instant of its fault, but a little earlier after a drifting clock's conversion. It now allows a millisecond, and those seeds pass.
- The first seal on record was taken for the one that counts, even if a leader had answered that it knew no such coflow.
- We hoped that four cores would carry the outside audit's full load. They do not, as the runs below show.

## Runs

All had four cores of a machine that other work overloaded, and 70 s of faults at 50 or 100 Mbps. Programs waited for a core for 10 to 44% of the time, where the audit wants 2%. So these runs are evidence for data, endings and the registry, and little for rates.

| outside audit | jobs | result |
| --- | --- | --- |
| 30 stories, with those in place and without the crowds | | all pass |
| seed 2 | all | Three counts were up to 1.34 s old, with no failover near, while look-ups took up to a second. |
| seeds 4 and 6 in place, and 7 | all | No wrong byte, ending or registration. They fail on what follows. |
| seeds 4 and 8 in place, and 10 with old disks | a fifth | pass |
| seed 6 in place, and 7 | a fifth | They fail on what follows. With the check mended, and less other work on their cores, both pass. |
| seed 4 in place, then | all | One agent started late. Two coflows that the word completed showed a flagged 0 at that moment, though 32 bytes had been read 1.2 s before. No failover followed, and their counts became whole. |

| failure | what the records show |
| --- | --- |
| Connections are refused, and flows stall, after a fault's excuse has ended. | The agent took up to 2.2 s to start, and the excuse lasts a second from its launch. |
| Final counts stay lower bounds with no fault. | In seed 6 the members held an election by themselves, 1.8 s into the run. We did not read the others. |
| A running count is up to 1.45 s old. | The outside audit holds every answer to the promise, failover or not. We traced only seed 2's, where the leader was starved. |
| A count is withheld with every host heard. | **The check was wrong.** Restarted members took up to 4.5 s to lead, and it went by the fault's end. It now takes each term's start from the logs. |

None of these runs lacked bytes that nobody can know. Seed 7585032 of `torture --scale 250` does: one host of a flow is wiped and the other rewound, in an outage of 67 s. It fails, and we left it so, since the promise's text makes no exception.

The black-box audit passes in its short and long forms, and with the adversarial tunnels.
