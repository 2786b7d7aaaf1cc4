# More ways for a coflow in place to hide a loss (T50 to T54, part of A18)

2027-01-05

An independent reader attacked [the fix of T2](a-coflow-in-place-completed-without-its-bytes.md) with real processes. In T50 to T53 a coflow completed although bytes were lost and their writer saw no error.

| ID | how it showed, and its cause | fix | test in `internal/agent/inplace` |
| --- | --- | --- | --- |
| T50 | An agent died during a claim, and the program repeated it. The next agent said yes at once, though the server's agent did not hold the claim. Nobody judged what was then written. | A claim that was never answered is not restored. The note is saved before the answer. | `TestARepeatedClaimWaitsForBothAgents` |
| T51 | The client's host rebooted with no record of a claim, which no leader had heard of. The server's agent took "its claim is over" for a good end. | A claim carries the identity of its judge's kernel. If that has changed, the server's host reports a loss. A claim also waits for the ledger, as a tunnel does. | `TestTheServersHostSpeaksForAClaimThatItsMakerForgot` |
| T52 | A server answered over a second after its client had closed, or a client wrote after its server's reset was lost. The agents had closed the claim by then. | The judge closes a claim only for its own program, and tells the server's host of a closed socket only after the seal. | `TestALateWriteToAPeerThatHasGoneFailsTheCoflow` |
| T53 | A reader disconnected its socket and then spliced from it. TCP moves its read pointer past what a disconnect discards. | Reads after a disconnect are ignored. | `TestADisconnectIsNoAcknowledgement` |
| T54 | A writer's socket ended during a cut, so its bytes and its reset were lost. The coflow stayed active until the reader's keep-alive, or `abandon_after`. | Bytes that have not come 2 s after their flow's end are lost. | `TestAnEndDuringACutFailsTheCoflow` |
| A18 | A reboot failed a coflow whose claim was still waiting for the other agent. | The judge counts a claim as begun only when it says yes. | `TestARebootDuringAnUnansweredClaimFailsNothing` |

**T55, partly mended.** The floor can send bytes for which a sender has already asked. Its flow still needed those grants, and a starved coflow got none, so its count and its completion lagged for many seconds.
They now count as arrears. `TestTheCountOfAStarvedCoflowKeepsUpAfterTheFloor` found 7 of 8 counts short in each run before, and now finds one short in 2 of about 45 runs. Both times it stood at exactly 25,000 bytes, for no known reason.

**What is left.** The rest of A18 has no fix. If a host reboots just after a read, all that survives is the same whether its program had read or not, and only failure is safe.
A server's write after both its client's close and the seal [was mended later](two-more-complete-coflows-with-a-loss.md).

**Cost.** A claim waits for one write to the ledger, and for its sync while no leader answers, at most 250 ms. That has not been measured, and no test cuts the power to show the need.
A claim whose client has closed keeps its slots until the server closes or the coflow is sealed. Notes and headers have one more field.

**What held.** A peek, a reader in a listener's backlog, `SHUT_RD`, corked bytes, a splice after the end, claims on half-closed sockets, 200 claims on one connection, and 5 GB between a claim's end and its last read.
An agent that ran as `nobody` with just the three capabilities judged both a good and a bad ending across a restart. With a tracepoint's name spoilt, the agent said that it needs Linux 6.6 with BTF and `CONFIG_BPF_EVENTS`.
