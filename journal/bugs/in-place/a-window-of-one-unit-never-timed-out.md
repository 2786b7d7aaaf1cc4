# A writer behind a window of one unit never timed out

2027-01-09

**Found by.** CI, once, in `TestAProgramWhosePeerGoesSeesWhatItWouldInPlainTCP`.

**How it showed.** A writer whose window was full when its peer's host died still waited after two minutes.

**Cause.** The floor [now grants only ready bytes](../../decisions/grants-count-until-they-expire.md). If the peer's own window was one unit, that limit passed for [a unit probe](../../decisions/unit-probes.md).
Each prompt then tried to end TCP's back-off, which started its persist timer anew. CI's logs do not show the window, but a test that sets it hangs in the same way.

**Fix.** It is a unit probe only if the peer's window is wider.

**Test.** `TestAPeersWindowOfOneUnitIsUsedAtTheFloor`.
