# The upgrade dropped a download, and passed for exact (XE2, XE4)

2027-01-10

**Found by.** The second reader of the cursor.

**How it showed.** The server's agent was upgraded 72 s before the client's. In between, a claimed connection on an unlisted port downloaded 1 MB and closed. The coflow completed with 1,016 of 1,001,016 bytes, and `usage` called that exact.

**Cause.** Each host left the download to the other. The old judge had given up its inbound flow after a minute, and the new server's host counted nothing. The new judge then found a closed claim, and knew neither end of its download.

**Fix.** A download of protocol 14 stays its sender's to count, unless the judge's header says that its cursor has taken it over. The server's host counts it when the claim ends there, so that it has heard the judge by then, if it ever will.
That also covers a claim which the old judge has given up altogether. On a listed port the judge has billed whatever it has not counted, so the server's host adds nothing.

We chose against having that host count from its start until it hears the judge. If the client's agent goes first, and its program releases, that would undo the cursor's exact end.

**Cost.** Such a download enters the count only when its claim ends. A header of a claim that has lived through the upgrade has 17 bytes more.

**Test.** `TestTheServersHostCountsADownloadThatEndedUnderProtocol14`, and `TestTheServersHostLeavesADownloadOfProtocol14ToAJudgeThatHasTakenItOver` for the other side of the rule.

## Still open

XE4: a program releases its claim under an agent of 0.4.0, whose server's agent is already new, and downloads more. Those bytes go to the released claim, as exact, until the client's agent is upgraded too.
This is [ZR2](a-released-claim-took-later-downloads.md) in the old agent, which takes the other for absent. It saves a watermark that has those bytes, and its note does not say where the program stood at the release.
So a release before a download and one after it leave the same note, and we found no rule that is right for both. No test shows it, since that needs the old agent.
