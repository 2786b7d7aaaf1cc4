# ZG7: Any local user could read the records

2027-01-10

**Found by** a tester of the guards between tenants.

**How it showed.** The operator made a folder with `mkdir`, and set `[history] dir`. A user with no token then read another tenant's names and reasons there with `grep`.

**Cause.** SQLite made its files with mode 0644. Only a folder that the coordinator had made itself was closed to others.

**Fix.** Each file and journal is made with mode 0600 before SQLite opens it, and those of earlier releases get that mode at the start. SQLite's own `modeof` changes the mode after the file exists, which a reader can get ahead of.

**Test.** `TestOnlyTheCoordinatorsUserCanReadItsRecords` in `history`.

**Cost.** One more `open` for each file that is made.
