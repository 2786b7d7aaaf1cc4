# A blank agent's restart made its records younger (A86)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** A host came back with an empty disk, and its agent restarted before any leader had heard it. Coflows that had been registered between the reboot and that restart failed for the host's lost record.

**Cause.** A blank agent wrote no ledger, since the next would have taken that for a past, and accepted connections before any leader had heard the host. So each successor's records began anew.

**Fix.** A blank agent writes its ledger with a line that says so. A successor that finds that line, and no other trace, is blank too, and inherits the ledger's beginning by the usual rules.
The line counts in a file that is otherwise damaged, whose records then begin anew. The first write after a lease replaces the file without it. A line that outlasts a lease misleads nobody: the log knows that the host has had one.

**Cost.** The ledger has a new kind of line.

**Tests.** `TestTheRestartOfABlankAgentFailsNoCoflowThatIsYoungerThanItsReboot` in `internal/agent/tunnel`, and `TestABlankAgentsSuccessorIsBlankUntilOneHasHadALease` in `internal/agent`.
