# A restore gave a host's number twice (D2)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A host that had joined after the backup ran on. A new host got its number, and flows for the new one went to the old one.

**Cause.** Numbers went on from the backup's. A certificate's name was compared with the directory only at the handshake with a coordinator, and never between agents. Tenants' numbers had the same fault.

**Fix.** After a restore, a `recover` or a second formation, new hosts and tenants are numbered from the clock. Besides, coordinators and agents compare the name at every hello and handshake, and again whenever the directory changes.

**Cost.** Such hosts and tenants have numbers of nine digits.

**Tests.** `TestARestoreGivesNoHostsNumberTwice` in `test/disks`, and `TestARestoreGivesNoTenantsNumberTwice` in `test/members`.
