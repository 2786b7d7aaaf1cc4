# A closed server left no account (T205)

2027-01-06

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** A tester of [A90's fix](../clients/a-stop-failed-what-a-kill-spared.md).

**How it showed.** A server answered and closed, and its client read the answer to its end. The link between the agents was cut, the client closed, and one of the agents was stopped or killed. The coflow failed although nothing was lost.
So did one whose client closed long after its half-close, without having seen the end of the answer.

**Cause.** An exit gave [its account](a-tunnel-ended-unheard-and-its-exit-died.md) only once the server had been shown the end of the client's stream. An entrance made do with a client that had closed, but looked for that only once.

**Fix.** Both ends now follow one rule. Once a program has ended its stream, its agent looks every second whether it has closed. It gives an account then, and again when the program is shown the other's end.
An account still says only what cannot become false, so two that agree prove that all was read. A program that has only half-closed gives none, since it would be reset while its coflow completed.

**Cost.** One question to the kernel each second for a connection that is half-closed. A close that follows a half-close may take that second to count. No format has changed.

**Tests.** In `internal/agent/tunnel`: `TestATunnelWhoseClientClosesInACutFailsNothingWhenItsAgentDies`, `TestATunnelWhoseClientClosesLongAfterItsHalfCloseOutlastsItsAgent` and `TestWhichTunnelsOutlastAClientsCloseInACut`.
