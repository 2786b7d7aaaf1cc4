# A log with no reader killed its daemon (D20)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** The process that read a daemon's stderr ended, as when a log collector is restarted. The daemon died at its next line, which any stranger can cause.

**Cause.** Go ends a program that writes to a broken pipe on stderr, unless the program asks for that signal.

**Fix.** Daemons ask for it, and ignore it. Their lines are lost meanwhile.

**Cost.** None.

**Tests.** `TestALogWhoseReaderIsGoneStopsNoDaemon` in `test/disks`.
