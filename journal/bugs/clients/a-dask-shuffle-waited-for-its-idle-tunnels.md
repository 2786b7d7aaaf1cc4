# A Dask shuffle waited for its own idle tunnels (QC10)

2027-01-09

**Found by.** An independent tester.

**How it showed.** A host's workers wanted more tunnels than `max_tunnels`. The shuffle hung for 10 minutes, and failed with `agent_full`.

**Cause.** Each worker kept its idle tunnels until the barrier, which needed the ones that were refused.

**Fix.** A tunnel is closed after 2 s unused. Closing on a refusal would not do, since another process may hold the places.

**Cost.** A shuffle whose shards come further apart dials again. That was not measured.

**Test.** `TestDaskHoldsNothingThatItsOwnShufflesWaitFor`, with a mock agent.
