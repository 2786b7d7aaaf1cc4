# A member could not catch up with a large registry (C115)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** With 200,000 retained coflows, a member with an empty disk had received nothing after 45 s. With 400,000, its tries also cost the leader its term.

**Cause.** A link's time-out of 0.5 s runs from the moment that it connects. Its hello stayed in the buffer until the first message had been encoded, and a copy of the whole log takes longer than that. So the sender hung up on itself, at each try.

**Fix.** The hello is sent at once. The time-out then runs only while bytes are under way.

**Cost.** One more write for each connection between members.

**Test.** `TestALinkSaysHelloBeforeItEncodesAMessage` in `internal/consensus/replica`.
