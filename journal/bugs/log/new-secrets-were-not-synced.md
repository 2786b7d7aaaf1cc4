# New secrets were not synced (D11)

2027-01-05

**Found by.** An independent reader.

**How it showed.** A review found it by reading. A loss of power soon after `init`, `certs issue`, `certs new-authority` or `certs admin-token` could leave empty files, although the command had succeeded.

**Fix.** Each syncs its files and their directories before it exits.

**Cost.** `init` makes four syncs for each host.

**Test.** `TestWhatACommandHasWrittenSurvivesAPowerCut` in `test/disks`.
