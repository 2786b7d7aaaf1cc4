# Seals that waited kept their estimated size (X24)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A few seals of 4,096 ranges, which came over gRPC or HTTP and waited for their coflows, got their tenant's next one refused.

**Cause.** A request is [charged before it is decoded](requests-were-decoded-before-they-were-charged.md), by an estimate of up to 81 times its size. Outside the fast path that charge stayed for as long as the call did.

**Fix.** Once a request is decoded, it is charged for the elements that it really has.

**Cost.** None.

**Test.** `TestLargeSealsThatWaitLeaveRoomForMore` in `internal/coordinator`.
