# A member that had moved kept a certificate for its old address (D125)

2027-01-06

**Found by.** A tester of operations.

**How it showed.** A member moved with its disk, as the runbook says. `curl --cacert ca.pem` then refused it at its new address, also after `certs renew`.

**Cause.** A coordinator copied the addresses of its present certificate into the next, and never looked at its configuration.

**Fix.** When it starts, a coordinator whose certificate lacks the address of its API signs itself one that has it too.

**Cost.** The old address stays in the certificate, since it may still lead to the member. If the credentials cannot be written, the log says so and the member runs on.

**Test.** `TestAMemberThatHasMovedCertifiesItsNewAddress` in `test/disks`.
