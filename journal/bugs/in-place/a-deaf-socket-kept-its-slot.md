# A socket that ignored resets kept its slot (T12)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** One tenant held 9,300 slots of the kernel's table, where its limit is 8,192.

**Cause.** The agent ends a connection by handing it a reset. A socket filter, which any user may attach, dropped that.

**Fix.** A socket that survives its resets for 200 ms is destroyed through `sock_diag`.

**Cost.** That needs `CONFIG_INET_DIAG_DESTROY`.

**Tests,** in `internal/agent/inplace`. `TestATenantHoldsNoMoreSlotsThanItsLimit`.
