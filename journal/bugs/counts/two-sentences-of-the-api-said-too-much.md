# Two sentences of the API's guide said too much (C117)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** A seal took effect although it was answered `deadline_exceeded`, where the guide said that only `unavailable` leaves the outcome open. And seventeen changes of leader voided a provisional ticket within its ten minutes.

**Cause.** The guide was wrong. A caller's own deadline can always end a call that has taken effect, often before any answer comes. And the unredeemed IDs have [a bound](../../../docs/reference/bounds.md), of which each term takes a sixteenth. `Durable` fails clearly then.

**Fix.** The guide says both. The system is unchanged, so there is no test.
