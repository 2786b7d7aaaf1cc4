# A lost client's host took an upload that its server had read (XE3)

2027-01-10

**Found by.** The second reader of the cursor.

**How it showed.** A client's host was cut off from the coordinator, uploaded 2 MB, and lost its disk. The count and `usage` were 0 for good. If its agent died and the host was then removed, they had 1,009 of 2,001,016 bytes. 0.4.0 had all.

**Cause.** Under [the cursor](../../decisions/one-cursor.md), the server's host told an upload's watermark only once the judge said that it had forgotten an open claim. A lost host says nothing.
Two tests showed just this, and we had turned them round to kill the server's agent.

**Fix.** The server's host repeats every upload's watermark. The simulator had led us to that a few minutes before this report.
It still did not for a claim that had lived through the upgrade, whose note lacked the upload's number. It now takes that from the judge's next header.

**Cost.** A server's host saves and reports one watermark for each upload, as in 0.4.0.

**Test.** `TestAReceiverCountsWhatItsSenderHadWritten` and `TestAReceiverCountsWhatIsWrittenAfterItsSendersLastMessage` have their uploads back, beside the downloads. `TestTheServersHostRepeatsAnUploadThatBeganUnderProtocol14` has the upgrade.
