# U4: A block took a tunnel after its server had accepted it

2027-01-09

**Found by.** An independent reader of blocks, from reading. A test that pauses both agents in turn shows it.

**How it showed.** A server wrote an item on a connection in place. The block fell back on a tunnel, and completed without that item.

**Cause.** The server's agent said that the handshake was pending. But the client's socket still lived, and could complete it.

**Fix.** The block's agent resets its socket first, and then asks again. Only that answer allows a tunnel. Never falling back would have failed every server with `TCP_DEFER_ACCEPT`. An ACK that the network delays until after the agents' exchange could still be accepted.

**Cost.** One more round trip before such a fallback.

**Tests.** `TestABlockTakesNoTunnelToAServerThatHasAcceptedItLate` in `internal/agent/inplace`.
