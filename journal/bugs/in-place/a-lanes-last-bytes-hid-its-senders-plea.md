# A lane's last bytes hid its sender's plea for a probe

2027-01-10

Status: fixed. All figures are simulated.

**How it showed.** `TestEachCoflowOfACrowdMovesBesideASlice` passed or failed with any change to a core. Its 250 coflows of four flows on 2 Mbps broke `progress` with about a third of all seeds, by up to 0.26 s. It passed for chance, but it was always the oldest coflow that stood still.

**Cause.** That coflow's other flows had finished, so only one receiver could move it, whose round of probes took a second. A crowded sender [asks for such a probe](../../decisions/unit-probes.md) on the first of the coflow's lanes. The receiver heeded that only for a lane that could take a unit, and this one had 292 bytes left, which are cheaper whole.

**A wrong guess.** We first let so few bytes pass the rule against a sender that hoards credit. Six of 12 seeds still failed.

**Fix.** Whether a lane's unit is small no longer depends on what it has left. All 12 seeds pass, with stalls of 0.80 to 0.90 s.

**Left.** That receiver spends a third of its port on segments for units that only wait at their sender.

**Test.** `TestALaneWithAFewBytesLeftIsStillCrowded`.
