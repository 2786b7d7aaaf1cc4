# The word still passed unread bytes (XA1 to XA4, XA8 to XA10)

2027-01-10

**Found by** the second reader of [the new rule](../../decisions/silence-is-no-evidence.md), on real daemons, and by the simulator's random faults. XA4 and XA10 were that rule's own doing. The rest are in 0.4.0 too.

| ID | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| XA8 | With no fault, a writer in place reset its connection, and the coflow completed with 10 KB unread. | The agent looked for a gap in a socket that was gone, found no socket, and said that nothing was unread. | Such a socket's unread bytes count. | `TestTheWordWaitsForTheBytesOfAConnectionThatWasReset` |
| XA3 | The leader waited for unread bytes, their host rebooted, and the coflow completed. | The new agent had the last word, and knew nothing. | The leader remembers that the word was false. A lost session or a doubt then makes the coflow unverified. | `TestNoFaultMakesAFalseWordTrue` |
| XA1 | The server's host was cut off with unread bytes, and after 65 s the coflow completed. | The leader guessed at the far end, among the hosts that had lately fallen silent. | Hosts name their far ends. | `TestTheWordWaitsForAFarEndHoweverLongItHasBeenSilent` |
| XA4 | After a failover, a long-dead bystander made a sound coflow unverified. | The same guess. | The same. | `TestTheWordPassesAnOpenConnectionOnlyOnceItRestsAndIsRead` |
| XA2 | After any agent's restart, the word completed streams that were never sent. | Every start counted as a loss of records. | Only a start on an empty disk does. | `TestTheWordStandsInOnlyForAnAcknowledgementWhoseRecordMayBeGone` |
| XA9 | Both agents restarted behind a cut, and a coflow that had just moved was abandoned. | Only rows showed movement, and new agents have none. | Watermarks show it too, just after a host's return. | `TestWatermarksFromBehindACutShowThatACoflowHasMoved` |
| XA10 | With the far agent frozen, `send` hung for an hour. | Only the coflow's abandonment had ended such a flow. | The flows of a coflow that has stood still for a minute watch their peers. | `TestAnAgentFrozenForGood` |
| seed 900028 | A seal with the word was taken, and the coflow was unverified at once. | An ending for want of the word was already on its way to the log, with a host silent. | The word voids that ending, and the coflow waits for the host. | `TestAWordThatOvertakesAnEndingWaitsForTheSilentHost` |
