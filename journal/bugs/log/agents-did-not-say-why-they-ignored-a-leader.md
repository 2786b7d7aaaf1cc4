# Agents did not say why they ignored a leader (C50)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A lone coordinator's machine was put back from a copy, with its note `formed`. It looked healthy, no agent followed it, and nothing said that `recover` was needed.

**Cause.** Agents follow no leader whose term they have seen end, and did so in silence.

**Fix.** They log a warning that names `recover`. The member does not raise its epoch on an agent's word: a founder that has wrongly started alone, or any one host, could then take the agents from the true leader. No promise covers a majority of old disks.

**Cost.** None.

**Tests.** `TestALoneMachineThatIsPutBackWholeIsNamedAndRecovered` in `test/members`.
