# A renewal voided a resting reader's receipt (D124)

2027-01-06

**Found by.** A tester of operations.

**How it showed.** A stream rested at 2 MB while its receiving host's certificate was renewed. Both agents then lost their disks and their memory. The stream delivered another megabyte, and its coflow completed with a count of 2 MB.

**Cause.** Receipts were signed with a secret that was derived from the host's present key. Earlier secrets were only in the data directory. So the new agent could not check the reader's receipt, and counted from nothing.

**Fix.** A renewal hands the secret on, in a further block of `node.pem`. The old key itself is not kept.

**Cost.** Earlier builds skip that block, and drop it when they renew. A renewal no longer changes the secret, with which a job could inflate its own count; joining again does. So a host that joins again and also loses its disk still cannot check earlier receipts.

**Test.** `TestAReceiptOutlivesRenewalsAndALostDisk` in `agent`.
