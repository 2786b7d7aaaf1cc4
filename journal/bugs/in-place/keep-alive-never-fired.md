# H1: Keep-alive never fired, and a time-out had the wrong error

2027-01-09

**Found by.** An independent tester of the kernel's path.

**How it showed.** A reader that had fallen behind when its peer's host died waited for ever, where plain TCP timed out after 4 s. Seven of twelve writers got `ENETUNREACH` for `ETIMEDOUT`.

**Cause.** To repeat a window update, the agent gave the socket an old byte in the peer's name every 800 ms. TCP took each for a sign of life. The ICMP error that undoes a back-off stayed in the socket, and TCP reported it at the time-out.

**Fix.** The kernel now sends the peer the socket's last ACK itself. The readers time out after 4.2 to 4.5 s. An ACK follows each ICMP error, and clears it. Time-outs of a writer that waits for credit still come up to 6.5 s late, since its bytes leave only once the floor has begun. So does keep-alive in the middle of a download.

**A wrong guess.** Our first test silenced the far host with a netfilter rule at its egress, and idle readers hung. We blamed the floor's prompts, and a guard against those changed nothing. With packets dropped at the switch they time out. Signals seem to have passed that rule.

**Cost.** None was measured.

**Tests.** `TestAProgramWhosePeerGoesSeesWhatItWouldInPlainTCP` in `internal/agent/inplace` compares nine habits under three fates with plain TCP.
