# A process for each host's tasks

2027-01-08

Status: current

With `--links`, `bench run` starts an executor inside each host's namespace, with or without a scheduler. The benchmark's own process only drives the jobs.
One process for all hosts held both ends of every connection, ran out of open files, and [fell behind on busy cores](what-a-claim-costs.md#where-that-leaves-it).
