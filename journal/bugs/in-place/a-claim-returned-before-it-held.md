# A claim returned before it held (part of T10)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** Of 200 warm connections, ten sent over 100 kB just after their claim, and one sent 1 MB.

**Cause.** The ACK that takes back a warm connection's wide window waited in a queue, while the claim was answered.

**Fix.** Both agents hand that ACK to TCP at once. The rest of T10 [was mended later](connections-in-place-overfilled-their-ports.md).

**Cost.** Two system calls under the agent's lock for each connection that it starts to hold.

**Tests,** in `internal/agent/inplace`. `TestAClaimHoldsFromTheMomentThatItReturns`.
