# ZB3: The dashboard blamed another tenant for a cap

2027-01-10

**Found by** a tester of the dashboard.

**How it showed.** For an ended shuffle of a capped tenant, a tile named a tenant that had been ahead for 4% of the wait. No cap was named.

**Cause.** The tile named whoever came first, however small its part. Records do not hold time at a cap.

**Fix.** The page names a tenant only from a tenth of the wait, as the verdicts do. If most of a coflow's wait was behind nobody, its verdict names the present cap of its tenant or department as the likely cause.

**Test.** `TestAnEndedCoflowsCapIsNamedIfNobodyWasAhead`, and `TestThePageLeadsWithWaitsAndTellsThemTruly`.

**Cost.** A cap that has been removed since is not named.
