# YO12: Without a file, doctor vouched for coordinators that it had not probed

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** `certs trust` missed one coordinator. `doctor --strict --coordinators ...` said that all trusted both authorities.

**Cause.** The coordinators to probe came only from the configuration. A file that lacks an added member had the same effect.

**Fix.** The leader's list of members is probed too.

**Test.** `TestDoctorProbesEveryMemberWithoutAFile`.

**Cost.** Doctor without a file now needs to reach the coordinators' ports 7401 and 7402, as it does with one.
