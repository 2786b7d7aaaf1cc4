# A translated connection's FIN was billed as a byte (XD5)

2027-01-10

**Found by.** The second reader of the external fixes.

**How it showed.** 200 external connections whose addresses the host translated were billed 200 bytes too many. Release 0.4.0 does the same.

**Cause.** Only the ingress program noted an incoming FIN, and it never finds such a connection's socket.

**Fix.** The egress program asks the socket whether it has taken a FIN. It reads the flag `SOCK_DONE`, since TCP sends its ACK before it leaves either state of `FIN_WAIT`.

**Cost.** One more read of the socket for each segment that leaves.

**Test.** `TestATranslatedConnectionsFINIsNoByte` in `internal/agent/inplace/external`.

**Still open (XD8).** Looking for the same mistake elsewhere showed an older one. 100 translated uploads of 10 KB, which closed at once on a path of 20 ms, were billed nothing, with or without this fix. Their ACKs are seen only when the socket next sends, and a closed one sends no more. Billing at the FIN would charge for bytes that may never arrive, so the ingress program needs a way to find such a socket. `TestATranslatedUploadThatClosesFirstIsBilled` is expected to fail.
