# Connections that a listed machine opens pass the cap (ZW2, open)

2027-01-10

**Found by.** A tester of everyday use.

**How it shows.** A server on a host sent 90 to 300 Mbps under a cap of 10, to outside clients that opened a connection for each 50 KB.

**Cause.** By reading: the host's own SYN-ACK is passed over, so an accepted connection begins with its caller's whole window.

**Still open;** no fix was built. It needs a change of the BPF programs.

**Test.** `TestConnectionsThatAListedMachineOpensKeepToTheCap` is expected to fail. Answers that the cap would spread over a minute took 22 ms.
