# A writer of unknown owner was taken for a stranger (T41)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A program wrote and closed while its agent was stalled, and its kernel gave up on the socket. The agent then refused the connection as another user's, and the coflow completed.
The same happened to a program that reset its connection, and by reading to any connection while the agent was out of files.

**Cause.** [The check of users](../tunnels/a-quick-writer-was-refused.md) took every failed look-up for proof of a stranger.

**Fix.** A failed look-up is a loss. The exception is a socket that was reset, or vanished within a second, as any user's can. That is a loss only to a port that waits for one connection of its owner, and never gets it. [A later fix](a-reset-writer-was-taken-for-a-stranger.md) removed that exception.

**Cost.** While an agent is over a second late, or out of files, another user's connection can fail the coflow.

**Tests.** `TestAWriterThatItsKernelHasForgottenFailsItsCoflow` and `TestAConnectionThatIsResetBeforeItsAgentSeesItFailsItsCoflow` in `internal/agent/tunnel`.
