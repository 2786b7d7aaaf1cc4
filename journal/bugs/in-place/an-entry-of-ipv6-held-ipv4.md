# An entry of IPv6 held IPv4 (ZW11)

2027-01-10

**Found by.** A tester of the outside world.

**How it showed.** With only `[::/0]:9000` listed, connections to IPv4 servers on that port were held and billed.

**Cause.** The kernel's table has IPv4 addresses in their mapped form, which a short prefix of IPv6 covers.

**Fix.** The table always has an entry for all of IPv4, with no ports unless `0.0.0.0/0` is listed. That is the longer match.

**Test.** `TestAnEntryOfIPv6HoldsNoIPv4` in `internal/agent/inplace/external`.
