# Torture under the job's word

2027-01-09

All runs are simulated, by `shufflefair torture --scale 250 --seed SEED`, and each seed was played once on each build.

## How long a seed takes

Twenty seeds by streams took 2 to 42 s of one crowded core each, and 20 s on average.
