# ZO16, ZW14, ZO23, ZW10: Records lacked a wait, uploads and a name

2027-01-10

**Found by** testers of the operator's tools and of other projects' situations.

| ID | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| ZO16 | After the receiver's agent restarted, 8 s of waiting were "the job's own". | Each agent counts a coflow's busy time from 0, and the leader kept the last. | The leader adds up a host's agents, and the time between them if there was a backlog. | `TestACoflowsWaitOutlastsItsReceiversAgent` |
| ZW14 | An upload of 60 MB to a store was a tiny coflow. | Only ingress ports counted, and a store has none. | An external coflow has both sides of its hosts' ports. | `TestAnUploadToAnExternalServerHasItsSize` |
| ZO23 | A tenant's received and guaranteed bytes lacked its downloads. | Only flows between agents added to its share. | External flows do too, by their grants. | the test of ZO23 in `sched/host/external_test.go` |
| ZW10 | `--app 'Nightly ETL'` found nothing. | The plugin writes `Nightly-ETL`. | A search also tries that spelling on Spark's names. | `TestASparkApplicationIsFoundByANameWithASpace` |

**Cost.** A coflow that loses sight of a host keeps about 200 bytes for it.

**What is left.** A failover after the restart loses the earlier agent's time (HJ3). Spark applications whose names differ only in characters that the plugin replaces are still one application.
