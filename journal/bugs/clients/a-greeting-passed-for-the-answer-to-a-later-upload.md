# A greeting passed for the answer to a later upload (T204)

2027-01-06

**Found by.** A tester of [T180's fix](a-proxys-last-copy-passed-for-a-failed-write.md).

**How it showed.** A Go proxy's server greeted it, never answered, and ended its direction. The proxy closed its source in the middle of an upload, and the server read a clean end.

**Cause.** `WriteTo` noted a read only when it returned, so that any byte passed for the answer to all writes until then.

**Fix.** It copies through `Read`.

**Cost.** Such a copy no longer uses `splice`. That was not measured.

**Test.** `TestAGreetingIsNoAnswerToAProxysLaterUpload` in `internal/agent/tunnel`.
