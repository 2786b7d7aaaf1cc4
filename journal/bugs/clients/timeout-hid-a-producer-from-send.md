# `timeout` hid a producer from `send` (QG1)

2027-01-09

**Found by.** An independent tester of [QF2's fix](send-missed-deaths-in-its-pipeline.md), which caused it.

**How it showed.** `timeout 1 src | gzip | send` completed with a part. So did a source that slept between its close and its failure.

**Cause.** `send` had come to follow only its own process group, and to take a sleeping producer for sound.

**Fix.** Both are undone for the children of one shell.

**Test.** `TestSendAnswersForItsWholePipeline`.
