# `forward` exited if its agent restarted during a drain (QC8)

2027-01-09

**Found by** an independent tester.

**How it showed.** After a drain, a restart and `host resume`, the port was gone and its coflow sealed.

**Cause.** The command took every refusal for final when it reopened its port.

**Fix.** It goes on trying after `draining` and `agent_full`, which pass.

**Test.** `TestAForwardOutlastsARestartDuringADrain`.
