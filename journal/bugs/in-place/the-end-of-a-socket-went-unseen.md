# The end of a socket went unseen (T5, T8, A7, A11, T30)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** An agent's restart completed a coflow whose reader had not read, and a connection that ended while its agent was dead left its coflow active. [A first fix](../../decisions/promises-in-place.md#completion) kept closed claims in the kernel, and delayed the segment that would end a socket.
That left a new hang (T30): a half-closed reader that read its last byte and closed at once, without waiting for the end of the stream, never completed its coflow. It also kept the port from being used again.

**Cause.** All evidence came from packets and from lookups by address. A read or a close need cause no packet, and no lookup finds a socket whose connection has ended.

**Fix.** Each socket carries a tag with its slot's number. Three pinned programs on TCP's tracepoints record in that slot the connection's end, each later read, and the program's close. A claim is found by its serial, also when its addresses have passed to another connection.
The delayed ending is gone, and so is the guess from a reset that TCP may not accept.

**Cost.** The kernel needs `CONFIG_BPF_EVENTS`. Every read of a TCP socket on the host runs a program that compares the socket's state, and every close looks for a tag; neither has been measured. A slot has grown by 16 bytes. A half-closed reader no longer waits up to 10 ms for its end of stream.

**Tests,** in `internal/agent/inplace`. `TestARestartIsNoAcknowledgement`, `TestAConnectionThatEndsUnseenLetsItsCoflowComplete`, `TestANewConnectionDoesNotHideTheClosingOfAnOld` and `TestAConnectionThatLosesNothingFailsNothing`.
