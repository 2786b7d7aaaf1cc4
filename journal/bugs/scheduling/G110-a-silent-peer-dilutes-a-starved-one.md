# G110. A silent peer lessens the share of one that is short of processor time

2027-01-09

**Found by** CI: `TestATenantsShareGrowsWhileANeighboursReceiverIsStopped/pause-agent` left bob 6.9 s of his share short in 20 s, on a virtual machine whose host took much of its cores' time. `70aa5d5f` fails alike.

**Cause.** A gate divides the slice once for each health, and the lowest held both peers that answer slowly and peers that do not answer at all. Once bob's receiver called itself short of processor time,
the frozen receiver of a tenant with three times his weight counted against him again. He had 0.033 of the port, and was due 0.05.

**Fix.** Silence is a health of its own, below `Faulty`. That cannot overbook a port, since a silent peer moves nothing.

**A wrong guess.** At first we went on pinging no `Faulty` peer, since pings add to a flood, and expected a reservation to show its silence. The real test still failed 5 runs of 5, by 1.3 to 8.8 s.
The frozen host's last word had been that it was short of processor time, and it owed no answer. Such a peer is now pinged after a second, and others after 250 ms as before. Bob then had 0.060 in 3 runs of 3.

**Test.** `TestASilentPeerLessensNoShareOfOneThatIsShortOfProcessor`, in virtual time. Without the fix the flow is due 0.033 of the port, and with it 0.05.
