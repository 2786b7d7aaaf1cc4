# Any user could fill the ledger's place (X74)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading, in checking [the list of bounds](../../../docs/reference/bounds.md). Under the systemd unit the socket is on a disk, so the ledger of connections was in `/dev/shm`.
While a tenant kept that full, the agent could not write its ledger, and a restart then failed all tenants' coflows that depended on it.

**Fix.** The unit makes `/run/shufflefair` and preserves it. An agent prefers that to `/dev/shm` if its user owns it. One that is started without it is as exposed as before.

**Cost.** None. The unit has not been run with this.

**Test.** `TestAnAgentsMemoryGoesWhereTenantsCannotWrite` in `internal/agent`. The ledger has since gone, and the place holds the copy of acknowledgements.
