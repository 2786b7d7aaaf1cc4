# A program that rested counted as reading (T80)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Once probes were large enough for TCP, those of 250 coflows from one host kept another host's coflows still for over 3 s.

**Cause.** The agent answered for every reader in place that it had read all that would ever come. The core never asked again, never saw the coflow move, and probed all its flows at each review.
A program that did not read also kept its share of the slice.

**Fix.** The agent answers with the present offset, once the program has read anything or has nothing to read. If bytes that came after that answer lie unread, all the coflow's flows are probed.

**Cost.** One system call every 100 ms for each connection whose program rests.

**Tests,** in `internal/agent/inplace`. `TestTheTurnsOfManyCoflowsKeepToThePort`, `TestRestingReadersInPlaceHideNoStall`.
