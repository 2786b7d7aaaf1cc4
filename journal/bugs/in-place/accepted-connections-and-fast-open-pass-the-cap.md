# Accepted connections and Fast Open pass the cap (XD4)

2027-01-10

**Found by.** The second reader of the external fixes.

**How it showed.** Under a cap of 2 Mbps, a host served objects of 40 KB to a listed machine, each on a new connection, at all of the 50 Mbps that were asked for. A client put objects of 1,300 bytes with Fast Open at 7 to 9.5 Mbps. Release 0.4.0 does the same.

**Cause.** An accepted connection is taken up when its socket first sends, and has had its peer's whole window by then. The bytes in a SYN need no window at all.

**Still open.** No fix was tried. Charging those bytes would not be enough, since a debt only shuts windows that the programs offer. An accepted connection's handshake would have to be lowered, while it has no socket to keep its state and no owner but its listener. A SYN's bytes could only be dropped, and these programs drop nothing.

**Test.** `TestShortConnectionsThatAHostAcceptsKeepToTheCap` in `internal/agent/inplace/external` is expected to fail. No test shows the case of Fast Open.
