# ZC11: A record kept its ticket's name

2027-01-10

**Found by** a tester of the core.

**How it showed.** A provisional coflow ran and ended while its home was cut off for 10 s. `show` then had its name, but `list --app` lacked it and named no gap.

**Cause.** The registry renamed the adopted coflow after its record had been written as `ticket-ID`.

**Fix.** A new name comes as one of the [revisions](../../decisions/a-record-follows-its-coflow.md), as a late count does.

**Test.** Those of [ZC5](a-large-coflow-was-summed-as-empty.md).

**Cost.** One more record in the store.
