# A founder that had strayed went on, though it was told (C40, C41, C43)

2027-01-05

An independent reader attacked [the fix of C21](a-founder-strayed-and-nobody-told-it.md), and its claim that only a founder which nobody informed can reach goes on.

| ID | how it showed | cause | fix |
| --- | --- | --- | --- |
| C40 | The founder went on acknowledging coflows for ever, while one other member asked it for votes, or two restarted and asked it about its log. | Of the members only a leader could stop it, and without the founder they had none. | A member with no leader shows its proof of growth to the others every second. |
| C41 | A founder that was once rightly alone, as after `recover`, changed its setup a few times and restarted. No proof stopped it then. | Its own revision had overtaken the proofs'. | A change of members raises the revision by 2^20. |
| C43 | By reading: one host could keep the reader that other agents share busy with forged proofs, in a cluster of one. | Each cost the check of a signature. | Only a connection's first 8 are checked. |

**What held.** An old proof stops no member that is alone after `member remove`, `recover` or `restore`. It does stop one that has formed a cluster anew without `--trust-disk`, and anyone can show it. That start can still be made then, and loses nothing.

**Cost.** One call a second to each member while there is no leader, and two more bytes in a lease once the members have changed.

**Tests.** `TestAMemberWithNoLeaderStopsAFounderThatWasRolledBack`, `TestAFounderCannotOutgrowAProofByItself` and `TestAnOldProofStopsNoMemberThatIsRightlyAlone` in `test/members`; `TestAFloodOfProofsOfGrowthIsNotChecked` in `internal/net/control`.
