# ZB1: After Back, the dashboard's search box named another query

2027-01-10

**Found by** a tester of the dashboard.

**How it showed.** The box said `nightly` above the totals of `join`.

**Cause.** A redraw never touched the field that had the focus, to spare what is being typed.

**Fix.** It does when the address has changed that field.

**Test.** `TestThePageLeadsWithWaitsAndTellsThemTruly`, in Chromium.

**Cost.** None.
