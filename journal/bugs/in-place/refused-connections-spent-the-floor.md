# Refused external connections spent the floor (XD3)

2027-01-10

**Found by.** The second reader of the external fixes.

**How it showed.** With the agent down, one tenant tried a closed port of a store about 670 times a second. Another tenant's upload fell from 22 to 6.4 Mbps. A download fell likewise, also in release 0.4.0.

**Cause.** Each SYN drew a first window from the floor, and since [YR4](first-windows-passed-the-cap.md) one for each direction. Nothing gave them back.

**Fix.** The floor pays only once the server has answered. The SYN offers one byte, and the handshake's last ACK opens the window. The transfer keeps its 22 Mbps beside 800 refusals a second. A refund would not have covered a SYN that is dropped, and the tally has no way to take back what an earlier tick has paid.

**Cost.** While the agent is down, every SYN to a listed server offers one byte, as it did only while the floor was spent. A server with Fast Open then answers a round trip later.

**Test.** `TestARefusedConnectionCostsNothing` in `internal/agent/inplace/external`.
