# A program that wrote and closed at once was refused (T6)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With an agent that was 100 ms late, none of 50 messages arrived. The sender saw no error, and the coflow was complete. Root lost 30 of 50 with no fault.

**Cause.** The agent asks the kernel who owns a connection. Once a closed socket's FIN has been acknowledged, the kernel shows it as root's, and the agent refused all such sockets.

**Fix.** A socket filter drops FINs until the check is done, so the socket keeps its owner. The agent tries once whether its kernel names the owner of such a socket.
If it does not, the connection is refused as before, but counts as a loss.

**Cost.** A close that comes before the check is delayed by TCP's retransmission, about 0.2 s. Tunnels for any user have no filter.

**Tests.** `TestAProgramThatWritesAndClosesAtOnceIsCarried` in `internal/agent/tunnel`. No older kernel was run.
