# Connections in place overfilled their ports (T10)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A port carried 245% for 100 ms when 1,000 idle connections started at once, and 180% when 16 unclaimed ones sent short messages together.

**Cause.** Four kinds of bytes left without a grant, and nothing bounded their sum at the receiver: each connection's standing window, its trickle, its overdraft, and loans.
The first three came from the means, which was only a window: a closed one hides a write from the agent, and makes TCP back off.

**Fix.**

- The egress program refuses a segment with new bytes beyond the limit, and TCP keeps it as unsent. So a window can stay open and let nothing out.
  The program answers such a segment with the peer's last ACK, or TCP would give up after 15 probes.
- Standing windows and loans are now one thing, a head start. Their sum is bounded by the sender's budget, and by a quota that each receiver states. Both gates keep room for it beforehand.
- The trickle and the overdraft are gone. A starved connection moves by probes that are large enough for TCP to use.
- At the floor, crowded connections draw lots for whole segments. Otherwise all had saved up for one at the same moment.

The first version hung a released claim whose last bytes shared a segment with later ones. The churn test found that.

**Cost.**

- The quota is an equal part for every host of the cluster, so large clusters have few head starts. Without one, a message waits for a round trip between the agents, or for a probe on a full port,
  and TCP shrinks its congestion window.
- On a port of 10 Gbps and three cores, one run each of `bench link` gave the same rates before and after: 9.7 to 9.9 Gbps for 1 and for 8 connections, and under 4 for 2,000.
  With the quota forced to nought, 8 connections reached 7.2 Gbps and a single one 2.6.
- A host that schedules in place always keeps 2% of each port's limit free, and more as it has connections.
- A connection of a starved coflow can wait for 10 s, where it used to trickle.
- Headers have a new field, and a sender accepts 2 KB of credit that it has not asked for, and no longer 1 kB.

**Tests,** in `internal/agent/inplace`. `TestManyConnectionsThatStartAtOnceKeepToThePort`, `TestLoansKeepToThePort`, `TestHeadStartsFromManyHostsKeepToThePort`, `TestTheTurnsOfManyCoflowsKeepToThePort`,
`TestConnectionsThatStartWithNoAgentKeepToTheFloorAndSurvive`, `TestConnectionsSurviveALongWait`, `TestTheLastBytesOfAReleasedClaimLeaveWithLaterOnes`.
