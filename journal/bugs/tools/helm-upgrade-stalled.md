# YO1: `helm upgrade` to a higher protocol never finished

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** One coordinator and a tenth of the agents were replaced, and never became ready. Both rollouts stood still for good.

**Cause.** The StatefulSet waits for each pod's `/readyz`, and a lone member of a new protocol cannot catch up with the others.

**Fix.** The chart probes `/readyz?rollout`. That also passes while a member has no leader, and one of an older protocol has called it in the last 5 s. Plain `/readyz` and the gauge `ready` still fail then, so alerts fire. Once the old agents have lost their leases, the DaemonSet replaces them all at once.

**Other ways.** A StatefulSet's `maxUnavailable` is behind a feature gate in 1.34. A hook that deletes the pods needs rights and a client. Probing `/healthz` would let a rollout within one protocol stop a member while the last is still catching up.

**Test.** `TestARolloutToAHigherProtocolFinishesAndDoctorNamesWhatIsLeft` follows the chart's probe.

**Cost.** The coordinators are replaced in turn, at about 15 s each, so there may be no leader for one or two turns. Meanwhile the first tenth of the agents keep to the floor, apart from the rest.
