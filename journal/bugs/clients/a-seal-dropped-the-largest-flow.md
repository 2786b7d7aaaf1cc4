# A seal dropped the largest flow (C65)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** `send --flow 18446744073709551615 --seal` failed, but had sealed its coflow with no flow, so that it completed. `seal --ids ""` did the same.

**Cause.** The range of that one ID wrapped around, and was ignored as empty. An empty list passed for a list.

**Fix.** Both are refused, as every other ID from 2^63 on was. So are `FirstFlows(-1)` and a bare `--tunnels=false`, which a tester of this fix found.

**Cost.** None.

**Test.** `TestTheCoflowCommands` in `internal/ops/cli`.
