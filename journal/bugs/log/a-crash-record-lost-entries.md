# A crash record could lose log entries (C141)

2027-01-09

**Found by.** A second reader of [the fix of C10](../../decisions/a-crash-in-the-same-boot.md#a-second-reader), in the simulator. No release had it.

**How it showed.** B and C commit an entry while A is cut off. B then returns to an earlier disk, together with the record in its machine's memory that fitted that disk. A and B go on, and the entry is gone.
That needs a machine that is rewound with its memory, or a copy of B that ran elsewhere with `--trust-disk`.

**Cause.** The record let a member trust its disk on the word of a witness that had seen no later run. In both histories a run was hidden from the witness.

**Fix.** The record and its witnesses are removed; commit `0afd6f56` has their code. We did not try to mend them, since [every fix that acts after the crash](one-dead-and-one-crashed.md) loses some such history. A wait loses nothing.

**Cost.** C10 is open again: with one of three members dead, a crash of another leaves no leader.

**Test.** `TestAMemberWaitsAfterACopyOfItHasRun` in `consensus`. With the record, two members led one term in that schedule.
