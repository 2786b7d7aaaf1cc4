# Testers of the first mends after 0.4.0

2027-01-10

Three testers attacked `4a697af4`. Seven more each read one group of mends, and tried to break it on real daemons for about half an hour. None had written what it read, and all are models.
The machine's 32 cores had a load of 110 to 220, so they judged answers, and not speed.

## On the release

| part | what held | finds |
| --- | --- | --- |
| a record of clients' requests | power cuts, and 13,800 jobs | YR1 to YR6. YR5 lost payload. |
| clients and connectors | | YE1 to YE5. YE1 gave Spark another application's rows. |
| the operator's tools | | YO1 to YO12 |

## On the mends

| group | finds | of those, the mends' own | left open |
| --- | --- | --- | --- |
| the job's word, silence, policy files | XA1 to XA10 | XA4, XA10, part of XA6 | none; repeating a new test then showed XA11 |
| Spark, Dask, `forward` | XB1 to XB4 | XB1, XB3, XB4 | XB2, and XB5 behind XB3 |
| external servers, owners | XD1 to XD5 | XD1, XD2, XD3 | XD4; mending them showed XD6 to XD8 |
| the cursor, the ledger | XE1 to XE4 | XE1, XE2, XE3 | XE4 |
| saved answers, JWTs | XG1 to XG4 | XG1, XG2, XG4 | XG3, and parts of XG1 and K202 |
| the kernel's guard and caps | XH1 to XH3 | all | none |
| records | XJ1 to XJ5 | XJ4 | all |

Every group passed its original scripts, and every group had a regression: 19 of the 35 finds. A script that passes shows little about the cases beside it.
The mends of these finds have had no reader of their own, apart from some changed tests.

## Scripts that no longer run

Those of ZC5, ZC11 and ZC12 complete a coflow with `received` alone while its hosts are cut off. That is K205, so their seals now wait, and they stop before their triggers. They passed before that change.

`TestLinkBreaksAndResumesWithAnyOfItsStripes` failed once in CI. It counted links and dials, and a reader's agent now also dials a custodian. It now tells the two apart.

`TestHostsPlayApartAndTheirPartsMerge` failed once too, with no time between the last byte and the completion. The lab dated the last byte by the stream's end, which now waits for the log. It now dates the last read. Executors' streams are still dated by their ends.

## Failures that nobody has traced

Each came once, under that load, and not when its test ran again.

| test | what it showed | a guess |
| --- | --- | --- |
| `TestAStoreLeavesItsDiskRoomForTheLog` | A record was missing, with no gap. It passed 67 further runs. | The test kept only the last page's gaps. It now keeps all. |
| `TestARecordFollowsALateCountAndALateName` | No sum came. | The coflow waited long enough to earn a record, which the test now allows. |
| `TestOnlyTheCountsThatASilentHostMayHaveAreWithheldInLaterTerms` | A count stayed withheld. | Its log has an election that the test did not ask for. |
| `TestATenantsValidCallsOverHTTP2DeposeNoLeader` | The leader lost its term. | |
| `TestATenantHoldsNoMoreSlotsThanItsLimit`, `TestFloodsOfConnections`, and four tests of tunnels | Time-outs, and an empty metric. | |

Three runs of random faults on saturated cores broke `progress`, or showed counts over a second old, where one run of the release did not. That one broke other promises. Seed 900003 of `torture` in place broke `floor` with the cursor, and not without it.
