# A translated connection's FIN was billed as a byte (XD5)

2027-01-10

**Found by.** The second reader of the external fixes.

**How it showed.** 200 external connections whose addresses the host translated were billed 200 bytes too many. Release 0.4.0 does the same.

**Cause.** Only the ingress program noted an incoming FIN, and it never finds such a connection's socket.

**Fix.** The egress program asks the socket whether it has taken a FIN. It reads the flag `SOCK_DONE`, since TCP sends its ACK before it leaves either state of `FIN_WAIT`.

**Cost.** One more read of the socket for each segment that leaves.

**Test.** `TestATranslatedConnectionsFINIsNoByte` in `internal/agent/inplace/external`.
