# A socket that was bound to its interface could not be claimed (K52)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A program bound its socket to its interface, as `curl --interface` does, and connected. Its claim was refused, with the advice to connect first.

**Cause.** The agent looked for the socket's owner among unbound sockets and those of the loopback interface.

**Fix.** It looks on the interface that holds the local address, and no longer on loopback, where another user could have made a socket with the same addresses.

**Cost.** The interfaces are listed for each claim whose socket is not found at once.

**Tests.** `TestASocketThatIsBoundToItsInterfaceCanBeClaimed` in `internal/agent/inplace`.
