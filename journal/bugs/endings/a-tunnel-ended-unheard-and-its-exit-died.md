# A tunnel ended unheard, and its exit died (A87)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** A client wrote and closed. The link between the agents was cut, and the server read everything and closed too. The exit's agent was killed before the link came back, and the coflow failed.

**Cause.** Only the dead exit had seen the server read and close. Its successor was offered the flow again, and took its refusal for a loss.

**Fix.** That of [T133](a-binding-ended-unheard-and-its-exit-died.md), which also says why it is safe. The exit writes an account once the server has ended its stream, and has been shown the end of the client's.
The entrance asks for it if the client has ended its stream, and has read all that came. It holds back the client's reset until the answer, so a client that is still reading gets a clean end if the accounts agree.
The successor leaves the verdict on a flow of which it has an account to the entrance.

**What is left.** A tunnel that is less than 200 ms old at the kill, and still open at its exit, has no account. One that was over by then [has one now](../clients/a-short-tunnel-left-no-account.md).

**Cost.** As in T133. A client that has half-closed may get its reset up to 2 s later, if the exit's agent stays down.

**Tests.** In `internal/agent/tunnel`: `TestATunnelThatEndedInACutFailsNothingWhenItsExitsAgentDies` and `TestWhichTunnelsOutlastTheirExitsDeathInACut`.
