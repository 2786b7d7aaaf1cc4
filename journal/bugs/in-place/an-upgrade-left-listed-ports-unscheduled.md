# An upgrade left listed ports unscheduled

2027-01-10

**How it showed.** By reading. An agent that finds maps of another layout replaces them, and lets their connections go. Pooled ones on listed ports then ran free for as long as they lived.

**Cause.** Older connections were taken up only if there had been no pins at all. And any connection that a peer's flow had brought up meanwhile passed for a new one.

**Fix.** They are taken up whenever the maps are new.

**Run.** Two hosts were upgraded from the release of protocol 13, in both orders, under nine checked transfers: claimed and unclaimed, up, down and mostly idle. None was reset.
Between the two agents' upgrades each paused for about 4 s, because the old kernel waits that long for credit, and then had the old floor. Claims on unlisted ports end with the old maps.

**Test,** in `internal/agent/inplace`. `TestTheMapsOfAnotherReleaseAreReplaced`.
