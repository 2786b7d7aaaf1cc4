# A stray ticket led a restarted agent out of its life (X30)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A cluster formed anew by mistake, and got its disks back without its notes. One ticket of the life in between then made an agent forget its coflows and refuse valid tickets, if the agent had restarted twice or had never seen that life.

**Cause.** A ticket of a later life counted as news, unless the agent remembered that a leader had overruled that life. It kept that only in memory, and nothing but an election led it back.

**Fix.** Every lease now puts the agent into its leader's life. No ticket and no peer's directory changes the life of an agent that has a leader, and the overruled epoch is saved.
That replaces the state in which an agent ignored its own leader. An agent that has no leader and has never seen the later life must still believe its ticket, and then fails its flows with that reason. Its next lease brings it back.

Lives are still needed now that [IDs never repeat](an-old-id-named-a-new-coflow.md), since a ticket also names its tenant by a number.

**Cost.** One more field in `agent.json`.

**Test.** `TestNoTicketLeadsARestartedAgentOutOfItsLife` in `test/members`.
