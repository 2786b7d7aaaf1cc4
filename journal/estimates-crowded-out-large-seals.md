# Estimates of decoded sizes crowded out large seals (X23, X24)

2027-01-05

**How it showed.** A stranger's 120 unfinished requests of 12 kB got a tenant's seal of 4,096 ranges refused (X23). So did a few of the tenant's own such seals, if they came over gRPC or HTTP and waited for their coflows (X24).

**Cause.** Both came with [charging requests before they are decoded](requests-were-decoded-before-they-were-charged.md). The estimate may be 81 times a request's size, so a tenant's guaranteed minimum no longer held its largest request. Outside the fast path the estimate stayed for as long as the call did.

**Fix.** Callers with no known token have a pool of their own. Once a request is decoded, it is charged for the elements that it really has.

**Cost.** A coordinator may hold 16 MB more. While three or more tenants flood at once, another's largest seals may still have to be repeated.

**Tests.** `TestStrangersUnfinishedRequestsLeaveRoomForALargeSeal` and `TestLargeSealsThatWaitLeaveRoomForMore` in `internal/coordinator`.
