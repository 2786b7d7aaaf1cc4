# Another process tidied a test's ledger away (A160)

2027-01-06

**Found by.** A full run of `.ci/run`.

**How it showed.** `TestWhichLedgersAnAgentTrusts/both` failed once, because the ledger that it was about to remove was gone already.

**Cause.** The first agent of each process removes the ledgers of hosts whose credentials have left the machine. This testbed has no directory of credentials, so its data directory stands for one, and the test had just removed that. Other packages' tests start agents all the time.
A real agent's credentials outlive its data directory, so the test was wrong.

**Fix.** Two tests empty the data directory, and no longer remove it. Their cases and checks are the same.
`TestWhichCopiesOfAcknowledgementsAnAgentTakes` had the same flaw, which failed 3 of 60 runs beside other tests, and now empties the directory too.
