# ZG9: An export was too long to apply

2027-01-10

**Found by.** A tester of the guards between tenants, in every run.

**How it showed.** Two files of 5,000 owners each were applied. The export had 640 KB, and `diff` refused it.

**Cause.** The size of a file and the number of owners were limited apart.

**Fix.** A file may have all but 1 KiB of a request's 1 MiB, and no file may make the export longer than that. Hosts that join racks can still do so, from about 15,000 hosts with names of 63 bytes.

**Test.** `TestNoFileLeadsToAPolicyThatIsTooLongToApply`.
