# A cluster of one grows only on new ports

2027-01-08

Status: current

The only member of a cluster must start without asking anybody. Suppose that the cluster has since grown, and that this member's machine is put back whole: disk, memo and configuration.
It then starts alone again, and acknowledges registrations that the real cluster never sees. That was C21. We knew from
`TestAFounderThatNobodyTellsOfTheOthersMakesNoSecondCluster`, which was marked as expected to fail.

| option | outcome |
| --- | --- |
| [Signed proofs of growth](../bugs/log/a-founder-strayed-and-nobody-told-it.md), which agents, clients and members show to the founder. | Removed in `1473ed29`. It works only once someone who knows gets through, so C21 stayed. It also bred bugs of its own: [overtaken proofs](../bugs/log/a-founder-overtook-the-proofs.md), [forged ones](../bugs/log/forged-proofs-kept-a-reader-busy.md), and [a retired signature](../bugs/log/the-directory-kept-a-retired-signature.md). |
| Never let a cluster of one grow. | Not built. `recover` and `restore` both leave one member, which must grow. |
| Grow only after the member has left the ports on which it served alone. | Chosen. The old machine still starts, but listens where no client or agent of the grown cluster calls. |

The member keeps its Raft port, which is how the others stop it. While it leads alone it takes no call that another member passes on.
The commit added 203 lines of source and removed 319. The test above passes on real processes (emulated, on loopback), with its mark removed.

## What it costs

Growing from one takes new ports, a restart, and a new list of coordinators for agents and clients. A client that keeps the old ports can still reach a rolled-back founder, but it cannot reach the real member there, so its mistake shows.

The rule binds only a member whose files would let it start alone. After `recover` or `restore`, one whose configuration lists the others or their replacements keeps its ports
(`TestARecoveredMemberThatListsItsReplacementsKeepsItsPorts`).

A cluster that grew under 0.2.0 has no record of its first ports. Images of its founder from before then should be destroyed.

## A wrong guess

We first thought that a stray founder which nobody can reach need not be stopped, and dropped that check from the test of C40. With the check put back, both cases failed: members without a leader
left the founder running for the test's 30 s. A member that started alone now asks whoever calls it for their roster, and disowns its log if they have a later one. That needs no new message and no signature,
since only members can call it there.
