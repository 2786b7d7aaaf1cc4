# Forged proofs kept a shared reader busy (C43)

2027-01-05

Status: superseded by [growing from one](../../decisions/growing-from-one.md)

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the fix of C21](a-founder-strayed-and-nobody-told-it.md). By reading: one host could keep the reader that other agents share busy with forged proofs, in a cluster of one.

**Cause.** Each cost the check of a signature.

**Fix.** Only a connection's first 8 are checked.

**Cost.** None.

**Tests.** `control`: `TestAFloodOfProofsOfGrowthIsNotChecked`.
