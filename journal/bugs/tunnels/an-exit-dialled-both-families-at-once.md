# An exit dialled two addresses of its name at once (K131, K150)

2027-01-06

**Found by.** K131: a tester of the clients. K150: a tester of its fix.

**How it showed.** A host's address was a name with an IPv4 and an IPv6 address, and a server's backlog was full for a moment. After one pause of the exit's agent the server had two connections for one client. Nobody read what it wrote to the first, and the coflow completed.

**Cause.** Go's dialer tries the other family after 300 ms, and resets the loser even if it has connected. That is [K120](a-repeated-dial-reached-its-server-twice.md) by another way. It also goes on to the next address after a connection that the server has accepted and reset (K150).

**Fix.** An exit tries the addresses in turn, each only after the one before has failed without reaching the server.

**Cost.** If a host's own firewall drops what goes to the first address of its name, its tunnels wait for TCP to give that up. One that is refused costs nothing.

**Test.** `TestAnExitDialsOneAddressOfANameAtATime` and `TestAnExitTriesNoOtherAddressAfterAReset` in `internal/agent/tunnel`.
