# Auditing connections in place again, and on busy cores

2027-01-08

Status: current

All runs are emulated, with `AUDIT_IN_PLACE=1` on seven cores of a machine whose others were in use. `AUDIT_BUSY_CORES=1` adds a spinning process on each core, and gives the agents `--real-time`.

| seed | commit | cores | verdict |
| --- | --- | --- | --- |
| 880, 881 | `974da5bf` | shared with tests | passed |
| 882 | `748d6a7a` | shared with 24 more agents | **Failed.** Applications waited for a core for 10% of the run, and 19 coflows stood still for up to 1.12 s. A paused application died of `SIGHUP`, probably because the shell that had started the run ended. |
| 883 | `5d3582b3` | busy | **Failed** six checks. Applications waited for a core for 30% of the run, and an agent took 2.5 s to start again. |
