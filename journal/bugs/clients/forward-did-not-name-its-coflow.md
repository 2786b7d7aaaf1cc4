# `forward` did not name its coflow (K66)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** `forward` exits 0 once it has sealed, and leaves the outcome to `shufflefair wait`. Without `--name` it never said which coflow to wait for, so a lost upload was easy to miss.

**Cause.** It printed only its port.

**Fix.** It prints the ID after the seal, and its help says what exit status 0 means. That status stays: the command has done what it says, and connections may go on for hours after it.

**Cost.** A line on standard error.

**Tests.** `TestAForwardSaysWhichCoflowItHasSealed` in `internal/agent/tunnel`.
