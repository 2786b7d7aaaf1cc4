# A new survivor was not given the idle ports (T120)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A survivor was killed and replaced. When its agent was killed later, a coflow failed whose port nobody had connected to.

**Cause.** A survivor got a port only at the moment when that became idle.

**Fix.** The agent keeps a list of its idle ports, and offers them to each new survivor. A port keeps its ID, so one that is offered twice is settled once.
An offer never waits. Those that find no room are [made again](a-new-survivor-got-only-some-idle-ports.md).

**Cost.** An entry in a map for each idle port.

**Test.** `TestANewSurvivorIsGivenTheIdlePorts` in `internal/agent/tunnel`.
