# ZE1, ZE2 and ZE6: Dask's runs each held their own connections and calls

2027-01-10

**Found by.** A tester of the clients and connectors.

**How it showed.** With 100 shuffles at once, the job hung at the tenant's limit of claims (ZE1), or its workers ran out of files (ZE2). While 90 waited for admission, the scheduler removed sound workers for want of heartbeats (ZE6).

**Cause.** Every bound was for one run. Each kept up to 256 idle connections, of which only tunnels expired. Each waiting send asked the scheduler for the ticket by itself, and held one of the 512 connections that heartbeats need. The connector's blocking calls also took the threads of Dask's own loop.

**Fix.** All runs on a worker share one `Room`: at most 512 connections, or an eighth of its files. An idle one gives way at once, and otherwise closes after 2 s. One send of a run asks for the ticket, at most 16 questions are under way, and the scheduler answers within 0.1 s, if only with "not yet". A plain bound on the long questions would have let 16 queued runs keep an admitted one from its ticket. The connector has threads of its own, and separate ones for endings, which pile up in an outage (YE5).

**Tests.** `test_all_runs_share_one_bound_and_idle_connections_give_way`, `test_an_idle_claim_gives_its_place_up` and `test_runs_that_wait_for_admission_hold_few_of_dasks_connections`. The older tests of that file now pass a `Room` to each pool.

**Cost.** A run that pauses for 2 s opens and claims its connections again. One that is admitted after a wait learns of that up to a second later.
