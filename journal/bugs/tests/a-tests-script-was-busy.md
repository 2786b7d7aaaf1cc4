# A test's script was still open in another test's child (A161)

2027-01-06

**Found by.** A full run of `.ci/run`.

**How it showed.** `TestOperationsGuide` failed once at its first command, with `Text file busy`.

**Cause.** The tests of the guides write a small script that stands for the binary. A process that a parallel test forks at that moment inherits the open file, and holds it until it executes its own program. Linux executes no file that is open for writing.

**Fix.** The script is written under `syscall.ForkLock`, so that nothing forks meanwhile. No check or limit has changed, and no other test of Go writes a script in that way.
