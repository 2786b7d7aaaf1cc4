# YO11: Doctor passed an upgrade that had missed a host

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** An old agent ran on through an upgrade. Once its host had expired or been drained, `doctor --strict` said that every node ran the new release.

**Cause.** The check left out expired and draining hosts that are not live, as dead ones. An agent of another protocol is never live.

**Fix.** The status marks a host whose agent was refused for its protocol in the last 30 s, and the check counts those.

**Test.** `TestARolloutToAHigherProtocolFinishesAndDoctorNamesWhatIsLeft`.

**Cost.** A new field of `Host`.
