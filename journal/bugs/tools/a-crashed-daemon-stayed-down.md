# YO2: Under systemd, a daemon that crashed was never restarted

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** After SIGSEGV, both units were `failed` for good, with no restart.

**Cause.** The units spared exit code 2, which was meant for a bad configuration. The Go runtime exits with 2 after any crash. So does a daemon whose certificate is not yet valid by a slow clock, or whose file cannot be read just then.

**Fix.** The units restart a daemon however it ends. Having the runtime die by a signal would have left the passing errors, and written keys into core files.

**Test.** `TestTheUnitsRestartADaemonHoweverItEnds`, and the tester's case under systemd 252.

**Cost.** A daemon with a bad configuration logs its error up to five times a second, until that is mended. It then starts by itself.
