# PE1: A first claim's bytes can arrive in clear during a restart

2027-01-10

**Found by** the author of [the mend of LB1](../in-place/a-first-claim-waited-for-two-agents.md), as its cost. [A second reader](../../measurements/a-reader-of-the-work-on-limits.md#tests-that-became-looser-or-narrower) saw that two tests had narrowed with it.

**How it shows.** An operator turns `encrypt_payload` on, and restarts the host's agent. While that agent is down, a pool's first claim on a connection to the host can move its bytes in clear. They used to wait, and the new agent then refused them. A later claim's bytes could already arrive so.

**Cause.** A client's first signal now introduces its connection to the server's kernel, with no agent there. That kernel goes by its last agent's settings until the next one has started.

**Fix.** None yet. To wait for the server's agent again would bring LB1's stalls back.

**Test.** None shows it. `TestAHostThatHasComeToEncryptTakesNoIntroduction` covers the time after the restart. `TestAPromisedUploadNeverLeavesForAHostThatHasComeToEncrypt` now runs only on a path that drops signals.
