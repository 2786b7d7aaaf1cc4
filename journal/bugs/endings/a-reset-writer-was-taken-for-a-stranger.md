# A writer that reset its connection was taken for a stranger (T44, T47)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A program connected to a port, wrote, and reset the connection before the agent had accepted it. The coflow completed. At a port with `once`, or in a pool, it did so only if a second connection followed.

**Cause.** A socket that is reset vanishes, and its owner's name with it. The agent guessed that it was another user's, so that no such user could fail the coflow.

**Fix.** One rule holds at every port: a refused connection is a loss, unless it is known to be another user's, or to have ended with no byte. So a scan of the ports fails nothing.
To know more, an agent that may do so has the kernel note other users' SYNs to its ports. That takes Linux 6.6, `CAP_BPF` and `CAP_NET_ADMIN`, which [the deployed agent has](a-ports-guard-never-ran-as-deployed.md).

**T47** was closed later, by [refusing to open ports](../../decisions/an-agent-without-capabilities.md). An agent with no capability has about 40 ms to check a program that writes and closes, and no time at all if it resets. After that the kernel has forgotten the user, and the connection of the owner and that of a stranger are the same in all that the agent can see.
Carrying both would let a stranger into the tunnel, and dropping both in silence would lose the owner's bytes. What is left is to fail the coflow, with that reason. An independent reader tried these ways out, as an ordinary user on Linux 7.3:

| way | why it fails |
| --- | --- |
| a socket filter that holds back the close | the newest kernels refuse it without `CAP_NET_ADMIN` |
| a receive window of 0, so that the bytes and the close stay with their sender | the first bytes arrive, whatever `SO_RCVBUF` and `TCP_WINDOW_CLAMP` say |
| `IP_MINTTL`, or likewise a full backlog | they drop the SYN too, so every connection would wait for a second |
| the kernel's notice of a destroyed socket, or its remnant in `TIME_WAIT` | neither names a user |
| `TCP_DEFER_ACCEPT`, or a look before the accept | the program's socket is gone or nameless all the same |
| `SO_PEERCRED` | it names no user for TCP |
| an address that strangers cannot guess (reasoned, not tried) | every user can list the listening sockets, and the address of a wildcard listener's first connection |

**Cost.** Without those capabilities, another user of the host can fail a coflow by writing to its port and resetting at once. That user can neither read nor send anything. A port with `once` is open only for a moment, and a seal may accept broken connections.
With them, each packet on the loopback interface passes about 25 more instructions, from the agent's first port on.

**Tests.** In `internal/agent/tunnel`: `TestAConnectionThatIsResetBeforeItsAgentSeesItFailsItsCoflow`, `TestALaterConnectionHidesNoEarlierOneThatWasReset`, `TestAScanOfAPortFailsNoCoflow` and `TestAnotherUserFailsNoCoflow`.
