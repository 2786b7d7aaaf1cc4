# A forward that never ran its command kept the others waiting (OU3)

2027-01-09

**Found by.** [A record of clients under faults](../../measurements/the-five-rules-from-outside.md), at `eea5b5f8`. Two of `forward --name N -- COMMAND` shared a name. One host's agent was killed between its registration and the opening of its port, so that forward exited 1.
The other's command succeeded, and it still waited when the record ended, 72 s later. It would have waited for the idle time-out of 10 minutes.

**Cause.** A named forward that opens no port leaves its coflow alone, which suits one with no command. But it has registered as a caller, and the coflow waits for every caller's word.

**Fix.** With a command it cancels the coflow, as it does when the command fails. That coflow could never have completed, not even if the forward were run again, since each run is a new caller.
So a mistake in one forward's flags now fails all who share its name at once.

**Test.** `TestAForwardThatCannotStartItsCommandCancelsItsCoflow`.
