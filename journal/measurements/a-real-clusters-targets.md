# The targets for a real cluster

2027-01-08

Status: current

`bench spark --tpcds` runs TPC-DS queries 3, 12, 15, 20, 42, 52 and 55 at scale 1, with broadcast joins off, beside another tenant's sort. Each answer must equal stock Spark's.
