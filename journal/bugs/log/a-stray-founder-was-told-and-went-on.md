# A founder that had strayed went on, though it was told (C40)

2027-01-05

Status: superseded by [growing from one](../../decisions/growing-from-one.md)

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the fix of C21](a-founder-strayed-and-nobody-told-it.md). The founder went on acknowledging coflows for ever, while one other member asked it for votes, or two restarted and asked it about its log.

**Cause.** Of the members only a leader could stop it, and without the founder they had none.

**Fix.** A member with no leader shows its proof of growth to the others every second.

**Cost.** One call a second to each member while there is no leader.

**Tests.** In `test/members`: `TestAMemberWithNoLeaderStopsAFounderThatWasRolledBack` and `TestAnOldProofStopsNoMemberThatIsRightlyAlone`.

**What held.** An old proof stops no member that is alone after `member remove`, `recover` or `restore`. It does stop one that has formed a cluster anew without `--trust-disk`, and anyone can show it. That start can still be made then, and loses nothing.
