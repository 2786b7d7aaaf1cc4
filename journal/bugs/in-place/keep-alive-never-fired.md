# H1: Keep-alive never fired, and a time-out had the wrong error

2027-01-09

**Found by.** An independent tester of the kernel's path.

**How it showed.** A reader that had fallen behind when its peer's host died waited for ever, where plain TCP timed out after 4 s. Seven of twelve writers got `ENETUNREACH` for `ETIMEDOUT`.

**Cause.** To repeat a window update, the agent gave the socket an old byte in the peer's name every 800 ms. TCP took each for a sign of life. The ICMP error that undoes a back-off stayed in the socket, and TCP reported it at the time-out.

**Fix.** The kernel now sends the peer the socket's last ACK itself. The readers time out after 4.2 to 4.5 s. An ACK follows each ICMP error, and clears it. Time-outs of a writer that waits for credit still come up to 6.5 s late, since its bytes leave only once the floor has begun. So does keep-alive in the middle of a download.

**A wrong guess.** Our first test silenced the far host with a netfilter rule at its egress, and idle readers hung. We blamed the floor's prompts, and a guard against those changed nothing. With packets dropped at the switch they time out. Signals seem to have passed that rule.

**Cost.** None was measured.

**Tests.** `TestAProgramWhosePeerGoesSeesWhatItWouldInPlainTCP` in `internal/agent/inplace` compares nine habits under three fates with plain TCP.

## A writer behind a window of one unit never timed out

2027-01-09

**Found by.** CI, once, in `TestAProgramWhosePeerGoesSeesWhatItWouldInPlainTCP`.

**How it showed.** A writer whose window was full when its peer's host died still waited after two minutes.

**Cause,** by reading. The floor [now grants only ready bytes](../../decisions/grants-count-until-they-expire.md). If the peer's own window was one unit, that limit passed for [a unit probe](../../decisions/unit-probes.md).
Each prompt then tried to end TCP's back-off, which started its persist timer anew. CI's logs do not show the window, so this is not confirmed.

**Fix.** It is a unit probe only if the peer's window is wider.

**Test.** None but the one that found it. We wrote one in which a middlebox shrinks the window, but it passed without the fix.
