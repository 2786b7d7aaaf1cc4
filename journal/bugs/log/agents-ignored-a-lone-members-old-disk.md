# Agents ignored a lone member that was put back from a copy (C42)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** The only member had restarted twice since its data directory was copied, and the copy was put back. It registered coflows, but none completed.

**Cause.** Its term was lower than one that the agents had followed, so they took it for a deposed leader. No other member could tell it.

**Fix.** The file `formed` beside the credentials names the last term that the member led alone. If it comes to lead in that term or an earlier one, it raises the epoch, as after a restore.
It clears that term when it adds a member, so that a founder which is rolled back cannot win the agents from the grown cluster.

A machine that is put back with that file too still needs `recover`, as the runbook says.

**Cost.** One synced write, off the path of any call, when a lone member begins a term.

**Test.** `TestALoneMemberThatIsPutBackFromACopyIsObeyedByTheAgents` in `test/members`.
