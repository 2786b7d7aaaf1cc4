# A new survivor got only some of the idle ports (K51)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** With 400 idle ports, a survivor was killed and replaced. A kill of its agent a second later failed their coflow, although nobody had connected.

**Cause.** [Each port was offered once](a-new-survivor-lacked-the-idle-ports.md), and the survivor's socket holds only a few hundred messages.

**Fix.** The agent offers the rest every 20 ms, until that survivor has them or has gone.

**Cost.** None.

**Tests.** `TestANewSurvivorIsGivenMorePortsThanItsSocketHolds` in `internal/agent/tunnel`.
