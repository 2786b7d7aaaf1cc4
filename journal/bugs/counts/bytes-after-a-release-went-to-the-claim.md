# Bytes after a release went to the released claim (ZR4)

2027-01-10

**Found by.** A tester who checked a record of clients' requests.

**How it showed.** With no fault, a coflow that moved 34 bytes had an exact count of 200,034. Its program had released the claim, waited for the answer, and fetched 200 KB with no claim. One try in 7 to 20 showed it.

**Cause.** The client's agent answered a release alone. The server's agent heard of it later, and counted for the claim all that the server had written by then. The next request could overtake that news.

**Fix.** [One cursor](../../decisions/one-cursor.md) now counts. A release ends the claim's span at once, where its program stands.

**Cost.** Bytes that the server has written, and that its kernel has neither sent nor announced at the release, now go to the next owner.

**Test.** `TestWhatFollowsAReleaseAtOnceIsNotTheClaims`.
