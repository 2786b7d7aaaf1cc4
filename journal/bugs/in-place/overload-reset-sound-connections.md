# Overload reset sound connections

2027-01-10

**How it showed.** In runs on 48 and 252 hosts whose machines lacked processor time, flows failed after 0 bytes with no injected fault. No log said why, so all that follows is from reading and staging. The runs were not repeated.

**Where an agent resets a connection in place.**

| cause | can overload alone bring it about? | now |
| --- | --- | --- |
| A promised claim's server has no socket yet, since the handshake's last ACK is behind a queue. | yes | The connection goes on without the claim. |
| The agents have lost each other for a minute, and a promised claim's signals do not pass. | yes, and late signals count as lost | the same |
| The server's host has too many claims, flows or counts to report. | yes | the same |
| A block's server has no socket after 250 ms. | yes | Unchanged. The block has sent nothing, and takes a tunnel. |
| A block's agents have lost each other for a minute. | yes | Unchanged, as for a tunnel. |
| A tenant has over 8,192 unclaimed connections. | by its own number | Unchanged. |
| The coflow is cancelled or has failed, the ticket is revoked, the host is removed, or it encrypts. | no | Unchanged. |
| The other socket has ended, and bytes are lost. | no | Unchanged. |

**The rule.** An early answer had made each late refusal a reset, so as not to reward a tenant for having too many. But nothing is gained by one: on a listed port the agent schedules the connection as unclaimed, and elsewhere a program need not claim at all.
So a refusal that is no objection now ends only the claim, as it does for a program that has waited. The escape is counted, and the coflow is not complete without its job's word.

An agent now logs why it resets a connection, at most once a second, unless its coflow's end is the reason.

**Tests.** `TestALateRefusalLetsASoundConnectionGoAndTheNextClaimHearsWhy`, `TestAPoolsFirstClaimLapsesIfTheServersAgentStaysAway` and `TestAPromisedClaimsConnectionOutlivesItsCoflow`. None stages a full host.
