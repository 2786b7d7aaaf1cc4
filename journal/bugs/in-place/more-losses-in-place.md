# A review of the ways for a coflow in place to hide a loss

2027-01-05

**Found by.** An independent reader.

An independent reader attacked [the fix of T2](a-coflow-in-place-completed-without-its-bytes.md) with real processes. In T50 to T53 a coflow completed although bytes were lost and their writer saw no error.

- [T50: A repeated claim was granted by one agent alone](a-repeated-claim-was-granted-by-one-agent-alone.md)
- [T51: A reboot hid a claim that no leader had heard of](a-reboot-hid-a-claim-that-no-leader-had-heard-of.md)
- [T52: A late write to a peer that had gone was judged by nobody](a-late-write-to-a-peer-that-had-gone-was-judged-by-nobody.md)
- [T53: A disconnect was taken for a read](a-disconnect-was-taken-for-a-read.md)
- [T54: An end during a cut left its coflow active](an-end-during-a-cut-left-its-coflow-active.md)
- [A18: A reboot failed a coflow whose claim was unanswered](a-reboot-failed-a-coflow-whose-claim-was-unanswered.md)

**T55, partly mended.** The floor can send bytes for which a sender has already asked. Its flow still needed those grants, and a starved coflow got none, so its count and its completion lagged for many seconds.
They now count as arrears. `TestTheCountOfAStarvedCoflowKeepsUpAfterTheFloor` found 7 of 8 counts short in each run before, and now finds one short in 2 of about 45 runs. Both times it stood at exactly 25,000 bytes, for no known reason.

**What is left.** The rest of A18 has no fix. If a host reboots just after a read, all that survives is the same whether its program had read or not, and only failure is safe.
A server's write after both its client's close and the seal [was mended later](../endings/a-server-answered-after-the-seal.md).

**Cost.** A claim waits for one write to the ledger, and for its sync while no leader answers, at most 250 ms. That has not been measured, and no test cuts the power to show the need.
A claim whose client has closed keeps its slots until the server closes or the coflow is sealed. Notes and headers have one more field.

**What held.** A peek, a reader in a listener's backlog, `SHUT_RD`, corked bytes, a splice after the end, claims on half-closed sockets, 200 claims on one connection, and 5 GB between a claim's end and its last read.
An agent that ran as `nobody` with just the three capabilities judged both a good and a bad ending across a restart. With a tracepoint's name spoilt, the agent said that it needs Linux 6.6 with BTF and `CONFIG_BPF_EVENTS`.
