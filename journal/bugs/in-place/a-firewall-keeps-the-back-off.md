# A firewall stops the agent from undoing TCP's back-off (ZD3, open)

2027-01-10

**Found by.** A tester of confirmed data and shares.

**How it shows.** After a cut of 30 s by the hosts' own firewalls, 3 to 9 of 40 coflows stood still for another 25 s.

**Cause.** `UndoBackoff` injects an ICMP error in the peer's name, which the firewall drops.

**Still open;** no fix was built. It needs a way to the socket that passes no firewall.

**Test.** `TestAHostThatDropsICMPDoesNotBackOffInACut` is expected to fail. It passes if ICMP is let in.
