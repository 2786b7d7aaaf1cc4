# U14: HTTPS and gRPC failed Go blocks that had all their answers

2027-01-09

**Found by.** The authors of the blocks for HTTPS, and an independent tester for gRPC.

**How it showed.** HTTPS failed in 5 of 7 pairings unless the job vouched. gRPC without TLS failed 14 of 100 blocks.

**Cause.** Both sides' closing messages of TLS raced the other's close. A frame of HTTP/2 that came after `Close` passed for an unread answer.

**Fix.** A closed connection in TLS or HTTP/2 discards up to 16 KB until its server has closed. A library's answered connection sends no closing message, since its requests mark their own ends. TLS on top of `Connect` must still send one, and needs the job's word if its server closes at that moment.

**Cost.** Such a connection keeps a descriptor until its server closes.

**Tests.** `TestHTTPSCompletesAGoBlockOnlyByTheJobsWord` and `TestALateFrameOfHTTP2FailsNoGoBlock` in `internal/agent/inplace`.
