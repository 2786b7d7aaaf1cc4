# ZO15: Doctor blamed a host for a tenant's cap

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** With the token of a tenant capped at 40%, it warned that the host was busy or short of CPU, and `--strict` failed.

**Cause.** It compared the test flow's rate with the capacity alone.

**Fix.** It expects no more than the caps of the tenant and its department allow. A team's status now has its department's cap.

**Test.** `TestAHostIsNotBlamedForACap`.

**Cost.** Under a cap, the flow shows only that the host carries that much.
