# An agent that could see no death vouched for an end (T322)

2027-01-09

**Found by.** The developer of [T322's first fix](../in-place/a-killed-writers-coflow-completed.md), which left it.

**How it showed.** Under an agent with no `CAP_PERFMON`, a killed program's tunnel ended cleanly, and its coflow completed.

**Cause.** The agent took "no death seen" for "no death".

**Fix.** Such an agent leaves the coflow unverified. The connection is still `finished`, so engines, which seal with `received`, notice nothing. If the server's agent is the blind one, the event says `unwitnessed`.
A block then fails if its job has read the server's end, and so may have taken a part for the whole. Uploads and answers of a known length complete, since a block's own death resets its sockets.

| other options | result |
| --- | --- |
| Reset every connection whose program has closed. | Not built. No ordinary program would work. |
| Find each socket's process in `/proc`. | Not built. It sees only the agent's own user, and comes too late for a short connection. |

**Cost.** Under an ordinary user's `dev`, `forward` ends unverified, and a block that reads to the end needs `ConfirmReceived`. `SHUFFLEFAIR_TRUST_ENDS=1` brings the guess back, and the tests set it when they do not run as root.

**What is left.** The peer of a killed program still reads a clean end there, and in place, as in plain TCP.

**Tests.** `TestAnAgentThatSeesNoDeathsVouchesForNoEnd`. `TestAnAgentWithNoCapabilityResetsAKilledProgramsTunnel` is still expected to fail.
