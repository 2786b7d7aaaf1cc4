# Coming back without a person

2027-01-05

Status: current

Two cases needed an operator with `--trust-disk`: a graceful restart while one member of three is down, and a power cut that one machine of five does
not survive. The rule for this work was that nothing which is safe may become unsafe. The first case now recovers. The second does not, and
[cannot](why-recovery-is-safe.md#why-the-other-cases-must-wait) under that rule. These are the ways that we weighed, on paper.

| | why not |
| --- | --- |
| a mark of a clean shutdown | an old copy has one too |
| the mark, and a count of each member's runs on the others' disks | It brings back four of five after an orderly shutdown, if only a minority is rewound. But four disks restored from one night's copies would then go on without the fifth, which has all that they lost. Today they wait, and lose nothing. It does nothing for a power cut |
| committing on four of five | One dead and two rewound then leave a copy. But two members may be down, so there must be a mode with three, and the record of entering that mode can be rewound like any other. And two slow disks would slow every commit |
| the same, with the agents as witnesses of that mode | Sound, if a majority of agents has it on disk before the first such commit. Then three members without most of their agents could not commit, which the promises require. And the agents' disks can be old as well |
| a witness in the machine's memory, such as a file in `/run` | It covers a crash of the process, and no power cut. It is wrong once the member has run on another machine in between. [Later built](a-crash-in-the-same-boot.md), with other members to rule that out, and then removed |
| **a farewell, kept in the memory of the rest of a bare majority** | chosen |

The farewell is exact, so it also covers a disk that is wiped or rewound during the restart. The difficulty is to make sure that it is never
repeated once it is out of date. Our first design gave it to every other member, and any one could vouch. Then B returns through C while A is cut
off, goes on, is rewound, and returns through A. So it names its witnesses, and needs all of them; and it is given only when the others have no
majority, so that every other way back meets one of them.

That left `--trust-disk`, which asks nobody. The member now records its witnesses before it tells them, and with that flag waits until one answers or
the farewell has expired. We chose 5 minutes: enough for a reboot, and over before most operators have decided. The price shows when all three are stopped in order and
the last one never returns: the flag then takes up to 6 minutes from that stop to act.

## A hole in the old rule

Writing the argument down showed that "everyone has answered" was not enough with five members. B acknowledges an entry and loses its disk. X
tells B that it has nothing new. X then gets the entry, the leader commits it with B's old acknowledgement, loses its own disk, and tells B
that it has nothing. All of that had to fit in one round of questions, so it needed a leader that restarts within half a second. Now an answer
counts only if it was asked for after every member was seen in its present run, which costs a round trip.
`TestAnswersFromBeforeAnotherRestartDoNotCount` loses the entry without that.

## Evidence

Simulated, on the production core: all 192 mixes of three members and 2,520 of five behave as [the table](why-recovery-is-safe.md) says. 1,500 random schedules
of 60 faults pass at each of three settings (three members, five, and five with changes of members). The random schedules alone catch a guard that asks too
few at their 5th seed, and a witness that repeats an old farewell at their 54th.

One script passed with its bug planted, at first: it did not wait for the answer that was meant to go stale. That is why each planted bug must be seen to fail.
