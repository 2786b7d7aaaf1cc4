# Members could copy a strayed founder's log (C33)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Restarting members could copy the log of [a founder that had strayed](a-founder-strayed-and-nobody-told-it.md) over the cluster's.

**Cause.** The founder answered their inquiries like any member, before and after its halt.

**Fix.** A guard ignores a lone member that lacks a committed change of members and is yet ahead.

**Cost.** New fields in the answers between members.

**Tests.** `TestNoMemberCopiesTheLogOfAFounderThatHasStrayed` in `internal/consensus`.
