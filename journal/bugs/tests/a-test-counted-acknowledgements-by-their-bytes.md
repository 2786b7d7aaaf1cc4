# A test counted acknowledgements by their bytes (A101)

2027-01-05

**Found by.** A run of the tests.

**How it showed.** A full run failed with "the next agent has 17 bytes of acknowledgements, want 2 flows of 9".

**Cause.** The test took all acknowledgements to be as long as the first. Each holds its writer's random number as a varint, which is now and then a byte shorter. The agent had both flows.

**Fix.** The test counts the acknowledgements themselves, and still wants exactly 0, 1 or 2.

**Cost.** None. The product has not changed.

**Test.** `TestWhichCopiesOfAcknowledgementsAnAgentTakes` in `internal/agent`.
