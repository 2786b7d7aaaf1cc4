# An empty member was told to stop, because its address was spelt in two ways (D96)

2027-01-06

**Found by.** A tester of the fix of [S40](../security/a-moved-member-voted-twice.md), which had brought it in.

**How it showed.** `c0`'s configuration gave `c2`'s address by name, and the others' by number. `c2` lost its disk and stayed empty, saying that the cluster had it at another address.

**Cause.** Each member writes the first roster from its own configuration. `c2` compared its address with that in one of the newest logs only, which was `c0`'s.

**Fix.** While the first roster is in force, the address in any member's log counts.

**Cost.** None.

**Test.** `TestAnEmptyMemberIsNotDisplacedByAnotherSpellingOfItsAddress` in `internal/consensus`.
