# `send` missed deaths in its pipeline (QF2)

2027-01-09

**Found by.** An independent tester of [U2's fix](the-death-of-a-producer-ended-a-flow-cleanly.md).

**How it showed.** A flow had a tenth of its bytes, and completed. Its source had been killed before a shell's function or `tee >(send)`, or `tee` had died of SIGPIPE from another reader.

**Cause.** `send` followed only siblings that wrote to their standard output, and excused every SIGPIPE.

**Fix.** It follows each producer's input within its process group, and excuses SIGPIPE only of a command with one reader. So a `send` in a loop also fails if what feeds that loop does.

**Test.** `TestSendAnswersForItsWholePipeline`.
