# A pool's unread events filled its agent's memory (X4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** One connection with a ticket took an agent from 25 to 1,500 MB in 12 s. A thousand pools with no ticket did the same.

**Cause.** Each event that waited for its owner kept a goroutine, which no quota counted. A claim started its goroutine before its ticket was checked.

**Fix.** An order starts a goroutine only with a valid ticket and a host's name of a possible length. Those that owe an event are counted by tenant, and at the bound that tenant's orders stay unread. The two attacks now reach 86 and 51 MB.

**Cost.** A program that reads no events can hold up its own tenant's other pools, for up to a minute at a time.

**Tests.** `TestRefusalsThatAPoolsOwnerDoesNotReadAreBounded` and `TestRefusalsThatAStrangersPoolsDoNotReadAreBounded` in `test/hostile`.
