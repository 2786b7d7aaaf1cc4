# A user who was made after the policy was never found (ZW7)

2027-01-10

**Found by.** A tester of the outside world.

**How it showed.** The policy named a user, and the host got that account later. Its bytes went to the default tenant for good, and so passed its own tenant's cap.

**Cause.** Names were looked up only when the rules changed.

**Fix.** They are also looked up whenever `/etc/passwd` has changed, which covers a user who gets another number too.

**Cost.** One `stat` every 50 ms.

**Test.** `TestAUserWhoIsMadeAfterThePolicyIsFound` in `internal/agent/inplace`.
