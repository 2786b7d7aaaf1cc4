# A repeated seal conflicted after a replacement (D83)

2027-01-06

**Found by.** A tester of [D35's fix](../security/a-replaced-host-stayed-valid.md).

**How it showed.** A seal was repeated after one of its hosts had been replaced, and was refused as a different one.

**Cause.** Its names now stood for other numbers.

**Fix.** Before it is refused, it is tried with the numbers that those names had.

**Cost.** That works while the registry remembers the departure: until no coflow of its time is unfinished, and the hosts change again.

**Test.** `TestANamesakeAnswersNoSealForADeadHost` in `test/members`.
