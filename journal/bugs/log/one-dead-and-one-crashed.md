# One member dead and one crashed: why the wait stays (C10)

2027-01-05

**Found by.** The outside review of `089a240`.

Of three members, C is dead and B's process crashes and restarts. A and B wait for C. The rule for any fix was that no case which is safe today may become unsafe, also for a machine that is rewound with its memory. These were worked through on paper, and none was built.

| idea | the history that breaks it |
| --- | --- |
| B keeps its horizon in `/run`, and A confirms that it has seen no later run of B. | A is cut off, and B and C commit. B's machine is rewound to before that, in the same run, and its process is killed. The file is as old as the disk, and A has seen no later run. |
| A has seen B's connection close while it still led B. | A reset does not prove a death. And if B led, it may have committed with C what A never saw. |
| While C is silent, B pledges to A that it will commit nothing with C. | A is rewound to the time of the pledge, after it has committed with C while B was down. |
| A and B both pledge that, for a few seconds by each one's clock, and B returns within them. | One rewound machine is caught by the other's clock. Two that are rewound together are not. It would also miss every slower restart, and delay each recovery in which C returns as another fails. |

The last history breaks every fix, whatever it keeps.

1. C is cut off, and B's process crashes. Take an image of A's and B's machines, with memory and clocks.
2. B restarts, C returns, and the three commit an entry.
3. C is cut off again, and both machines are rewound to the images.

After step 3, A and B are in the state of step 1, and hear the same silence. A system that goes on after step 1 therefore goes on after step 3, and loses an acknowledged entry. Today it waits for C, which has the entry.
Agents are no way out, since a majority must be able to commit without them, so that none need have heard of step 2.

So the wait stays. If only a minority could ever be rewound, the last idea would cover quick restarts; it would give up the case above for that. Five members bear one dead and one crashed.

**What an independent reader made of this.** The proof holds: under that rule there is no fix. But the rule asks for more than the promises do, which bear only a minority of old disks.
Nor does the system bear two rewound machines in general: take the images a moment before B's crash, and A and B go on without the entry. So C10 has two parts.

- **A long downtime is a limit.** B and C must be able to commit while A is cut off. A cannot tell that, followed by B's rollback and C's death, from B's being down for as long. One rewound machine is enough for this history.
- **A quick restart, as in the test, is a choice.** The timed pledge would keep every promise, and give up one history of two rewound machines that is safe today.

A second reader tried agents as timed witnesses of the pledge. That only adds their machines to those that the history rewinds, and today's wait is safe however many are rewound after B's crash.

C10 is therefore listed as an open bug, and not as a limit.

**Test.** `TestASealedCoflowEndsOnceAMajorityRuns` in `test/members` is expected to fail.

**Later.** The part that no system could lift is now the limit C140, with `TestAfterAPowerCutFourOfFiveWaitForTheFifthAndLoseNothing`. C10 is only the quick restart.

**Mended** since, by [the first idea with a witness that is fixed beforehand](../../decisions/a-crash-in-the-same-boot.md). That could [lose entries](a-crash-record-lost-entries.md), and was undone on 2027-01-09. C10 is open again.

**Narrowed** on 2027-01-10 by [pledges](../../decisions/a-pledge-between-two.md), which are the table's last idea with minutes in place of seconds.
