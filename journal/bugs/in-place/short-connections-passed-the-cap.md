# Short connections passed their cap while the agent was down (ZK15)

2027-01-10

**Found by** a tester of the kernel path.

**How it showed.** Under a cap of 2 Mbps, fetches of 4 KB on a new connection each got 18 Mbps from a listed port, and 10 from an external server.

**Cause.** No tally paid for a new connection's first 4 KB, or for an external one's first two segments.

**Fix.** On a listed port, the 4 KB are now only the window that the SYN-ACK shows, so that TCP tries its request at once. The floor pays for that request as it leaves, and for the answer's window.
External connections have [their own entry](first-windows-passed-the-cap.md).

**Cost.** A window is paid for whether or not it is used, so such fetches get well under their cap: the first version gave them 0.4 Mbps of 2. A window that no ask has sized therefore now grows with what its connection has received, and a guard on the server begins with savings. They get about half of the cap.

**Test.** `TestShortConnectionsKeepToTheirCapWithNoAgent` in `agent/inplace`.
