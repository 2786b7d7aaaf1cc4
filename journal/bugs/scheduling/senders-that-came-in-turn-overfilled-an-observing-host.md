# Senders that came in turn overfilled an observing host (N124)

2027-01-06

**Found by.** A tester of [C67's fix](an-observing-host-hung-up-on-a-paused-reader.md).

**How it showed.** With 32 senders, a reader that paused in the mode `observe` still lost its flows.

**Cause.** Each sender's window was a part of 32 MB at the time of its grant, and nothing bounded their sum.

**Fix.** Once 40 MB of credit are out, each sender has only 32 KB.

**Cost.** Two senders that stand still with their credit can narrow all others to that.

**Test.** `TestAnObservingHostsSendersShareOneWindow` in `internal/sched/host`.
