# Estimates of decoded sizes crowded out large seals (X23)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A stranger's 120 unfinished requests of 12 kB got a tenant's seal of 4,096 ranges refused.

**Cause.** It came with [charging requests before they are decoded](requests-were-decoded-before-they-were-charged.md). The estimate may be 81 times a request's size, so a tenant's guaranteed minimum no longer held its largest request.

**Fix.** Callers with no known token have a pool of their own.

**Cost.** A coordinator may hold 16 MB more. While three or more tenants flood at once, another's largest seals may still have to be repeated.

**Test.** `TestStrangersUnfinishedRequestsLeaveRoomForALargeSeal` in `internal/coordinator`.
