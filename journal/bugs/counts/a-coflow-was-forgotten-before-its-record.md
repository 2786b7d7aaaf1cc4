# ZC4, ZO4, ZO5: A coflow was forgotten before its record

2027-01-10

**Found by** testers of the core and of the operator's tools.

**How it showed.** With `retain-for` at 1 s, 164 of 200 cancelled coflows had no record, and no gap was named. So it went after `tenant remove`, with a low `retained`, and for 36,030 of 60,074 in a flood.

**Cause.** The leader noted only the ID at the end. It looked the coflow up 2 to 5 s later, and skipped one that was gone.

**Fix.** The entry that ends a coflow hands all of it to the leader's chronicle, and so does each later change. A removed tenant's name comes from what its removal has kept. Its inferred coflows, and its part in others' waits, had been recorded with no name.

**Test.** `TestACoflowThatIsForgottenAtItsEndHasItsRecord` in `coordinator`.

**Cost.** The leader holds about 200 more bytes for each coflow that has ended in the last 5 s. It no longer reads the registry for them.
