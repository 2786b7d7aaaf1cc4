# An upgrade dropped the calls that agents held (ZO1)

2027-01-10

**Found by.** A tester of the operator's tools, who followed the manual's upgrade from 0.3.0.

**How it showed.** A provisional coflow was never registered, and two that had been sealed failed as abandoned. Until its agent was replaced, the host also gave no provisional ticket.

**Cause.** A client gives up at once if every member speaks another protocol, or shows a certificate that does not verify. That is right for a command. The home repeated a call only for a few errors that it knew,
and took any other for the leader's refusal. So it deleted what it had stored for its successor, and retired its quota.

**Fix.** The rule is turned round. A call is over only with a success, or with one of the four errors by which a leader judges it. A leader's refusal of the agent's own pass is none of those either, since a renewed certificate mends it.
The Go client also leaves a cancel with its agent if it can talk to no member.

The agents of 0.3.0 and 0.4.0 cannot be changed, and the next upgrade starts from them. We considered three ways to spare them:

| way | why not |
| --- | --- |
| Upgrade the agents first. | Each host would stay at the floor for the whole of the upgrade, and an operator who follows the old order still loses calls. |
| Answer every caller of another protocol with `unavailable`. | An old command would wait until its time-out, where it now says at once what to upgrade. |
| **Answer only agents so.** | Chosen. An agent shows its pass when it watches for the leader, and a client now states its protocols. An old agent sees an outage, which it already handles. |

The pass is not verified for this. A member that has just started may know no host yet, and that is just when the old agents ask.

**Tests.** `TestAnErrorOfCertificateIsNoAnswer` in `agent/homes`, and `TestAMemberNamesNoOtherProtocolToAnAgent` in `coordinator`.

**What is left.** An agent of 0.4.0 or earlier still drops its calls if no member's certificate verifies.
