# Seeing the cluster without slowing it

2027-01-04, with additions on 2027-01-05

Status: current

Everything worth showing lies in the planner, and the planner's lock is the leader's scarcest thing: a report that completes a
small shuffle waits for whoever holds it. The figures here are from a shared 32-core machine at a load of 45 to 95.

## One survey, and any number of readers

The simple design reads the planner for each request. Then ten open dashboards cost ten times as much as one, and a share
over 60 s cannot be had at all, because agents' counters are cumulative and nobody kept the old ones. We considered:

| design | why not |
| --- | --- |
| keep the sums up to date as reports arrive | puts work and cache misses on the path that is already the limit, for all 60,000 reports a second |
| keep a minute of history for each host and tenant, to check the promise port by port | 2,000 × 40 × 60 samples are 77 MB on the leader, and each agent can do it for its own port with 12 |
| let Prometheus do it, from agents' series by tenant | 160,000 series; and the dashboard must work with nothing else installed |

So the leader copies its hosts once a second, 64 to each hold of the lock, and does the arithmetic outside it. With 2,000
hosts and all 40 tenants active on each, `go test -run - -bench . ./internal/coordinator/survey` gives 1.3 ms under the lock, or about
40 µs a hold, and 3.4 ms outside. That is 0.13% of the planner's time. We did not measure the effect on slowdown from end to
end, since it would be far below the spread between runs. Coflows are listed only while somebody asks, and at most once a second.

The first version took the planner the usual way, which also works through the waiting reports. That would have dragged the
planner's memory to the onlooker's core 32 times a second, so onlookers have a way in that does nothing else.

Two traps, both now tests. A rate must be taken between two *reports*: they come up to 200 ms apart, so dividing by the time
between two samples would make a steady port swing by a fifth. And a new leader's first sight of a host's shares may hold
days of them, so it is only a starting point.

## Explaining, and three wrong answers

`explain` looks at a coflow's hosts twice, half a second apart, and ranks its rivals with the comparator that the gates use.
To find out whether it tells the truth, we made coflows slow for six known reasons on a real cluster, and asked 30 times each:
`go test -run - -bench . -benchtime 30x ./internal/coordinator/explain`. A full port, a slow writer, a slow reader, a slow writer beside
a giant and lost leases came out right 30 times in 30. A tenant that floods a port was never blamed on its allowance for long.

Our first guess was that reports said too little: only *that* a coflow is throttled. They now say how far down, in the same
column, and that was not enough. Our second was that the flood was too mild, so we gave the other tenant twenty times its
weight, and got the allowance 0 times in 30. The answer was "it waits behind its own tenant's coflows", which looked plausible.
Asking about the other tenant's giant gave it away: that was said to wait behind 31 coflows while it had 90% of the port. We had left planned
rates out as a detail that comes and goes, but a giant within its plan ranks as queue 10, just where the flood had been put.
With them counted it is 30 in 30. With equal weights there is no one right answer, since the tenant is owed half the port and goes in
and out of its allowance: of 60 answers on a busy machine, 31 said the allowance, 26 the network, and 3, wrongly, the sender.

The second wrong answer blamed the sender, in 2 of 24 tries. The sender is what remains when nothing else is found, and nothing
is found in the moment when the last rival has just fallen behind. That verdict now takes a second look.

The third blamed the sender too. On hosts that were starved of their processor, a port carried 65% of its capacity, so it did not count as full, and a coflow that got
nothing behind 31 others was told to write faster. A lower bar for "full" would only have moved the error, to slow writers beside a busy neighbour: the two look alike
from the leader. They do not from the receiving agent, which knows whether a flow has had bytes ready and a reader with room for half a second without a break.
Reports now carry that bit, though none is sent for its sake, and such a coflow is told that the hosts or their path are too slow, and who is ahead of it.
The six causes still come out right 30 times in 30. On one core beside four busy loops five did so 20 times in 20, and the flood got the allowance 10 times and the network 10, but never the sender.
A flow that is served in bursts by a slow host can still have breaks, so the sender's verdict still names both possibilities.

## Margins

A promise is checked in full only by the audit, from a record of every grant. A metric has to be free. The gates' review
already visits every flow ten times a second, so it keeps two maxima: the grants since the last review, and the longest wait
of a backlogged flow. Under the sample load, on 16 real agents at 100 Mbps, the worst were 101.6% at an egress gate, 104.3% at
an ingress gate and 0.67 s. The [operations guide](../../docs/operations.md#metrics-health-and-profiles) says what each cannot see.

## The page

It is six small files with no library, as two charts did not justify one in a binary that must load nothing from outside. It
holds no data, and calls the API with a token like any client, so there is one check of who may see what, and no cookie to forge.
A browser does not trust the cluster's own authority, and clicking through its warning would hand the token to anyone in the
middle. Hence `shufflefair dashboard`, which checks the certificate itself and gives the browser a key that is good only for looking.

On the heat map every host keeps its place. Sorted by load it would be a tidy gradient in which no host can be followed and no
rack stands out; the few that matter are named beneath it instead. At 2,000 hosts a cell is 6 pixels wide, and all fit on one
screen. Looking at screenshots found what no assertion had: with no leader the page showed "0 of 0 hosts" and "none is active",
which reads as an idle cluster. It now shows only the coordinators.
