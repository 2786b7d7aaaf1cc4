# A rotation voided what agents kept in memory (D123)

2027-01-06

**Found by.** A tester of operations.

**How it showed.** After any step of a rotation that changed `ca.pem`, both agents of a flow came back with empty disks, and without a reboot. A delivered coflow then never completed, or completed with a short count.

**Cause.** The copy of acknowledgements in memory began with a hash of `ca.pem`, to tell its cluster from an earlier one of the same name. The mark by which an agent finds its host's other ledgers had that hash too, and the host's address. So after a rotation or a move, an old ledger could pass for the current one.

**Fix.** `certs new-authority` now writes the hash of the cluster's first authority into the next one, as the serial number of its subject. Both uses take that lineage, and the mark has the host's name in place of its address. Writing the copy anew at each step would have missed an agent that was down meanwhile.

**Cost.** Earlier builds ignore the new attribute. The copy's header is the same as before unless a rotation is under way or has been made with this build, and the former mark is still recognised. An authority that an earlier build has generated begins a new lineage, so the copies are void once more when it is left alone in `ca.pem`.
Two clusters of one lineage, whose agents of the same name and number run on one machine as one user, now take each other's ledgers for rivals. That can fail their coflows.

**Test.** In `agent`: `TestWhichCopiesOfAcknowledgementsAnAgentTakes` and `TestARivalLedgerIsFoundAfterAMoveAndARotation`. Two older tests gave a host another address to set it apart from their testbed's, and now give it another name.
