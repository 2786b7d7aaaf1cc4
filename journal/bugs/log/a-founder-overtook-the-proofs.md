# A founder overtook the proofs of growth (C41)

2027-01-05

Status: superseded by [growing from one](../../decisions/growing-from-one.md)

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the fix of C21](a-founder-strayed-and-nobody-told-it.md). A founder that was once rightly alone, as after `recover`, changed its setup a few times and restarted. No proof stopped it then.

**Cause.** Its own revision had overtaken the proofs'.

**Fix.** A change of members raises the revision by 2^20.

**Cost.** Two more bytes in a lease once the members have changed.

**Tests.** `test/members`: `TestAFounderCannotOutgrowAProofByItself`.
