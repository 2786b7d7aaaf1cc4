# Q8: A Go block that had failed ended its other streams cleanly

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** A job wrote to two servers, of which one refused, and returned nil 2 s later. The block failed, but the other server saw a clean end, so a retry would store its upload twice.

**Cause.** `finish` sent all ends before anything looked at the failure.

**Fix.** The block first waits for writes under way, and reviews each connection: the agent's word, the kernel's state of the socket, a failed write, `SetLinger(0)` and an unread answer. Only then does it let any end go. A failure that comes later cannot take an end back.

**Cost.** One system call for each open connection.

**Tests.** `TestAGoBlockThatKnowsOfAFailureEndsNothingCleanly` in `internal/agent/tunnel`.
