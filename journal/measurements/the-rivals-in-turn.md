# The rivals in turn

2027-01-10

The README's table for `peak` printed our small p99 of 3.68 in bold, beside 3.69 for priority marks. Those runs came from different machines and commits.
An outside check then let the rivals take turns on one idle machine, on fresh seeds, at 4a697af4. Marks won six pairs of six: 3.1 to 5.9, against our 4.4 to 305.

The table, the chart and [the performance page](../../docs/performance.md#against-plain-tcp) now have only those runs, with none left out. Their figures were copied from that check's report, so they have fewer fields than `tools/measure` stores.
The earlier runs are in [rivals-on-several-machines.jsonl](rivals-on-several-machines.jsonl). They are the only ones of `habits`, `--fetch` and `--dscp`, and [the targets of 0.4.0](the-targets-of-0.4.0.md) were judged by them.

**The wrong guess** was that a run with over 2% of stolen time says little, and may be replaced. We lost more time to the hypervisor than marks in eight pairs of nine, and take three times their context switches. So the stolen time is probably our own doing, and leaving those runs out favoured us.
