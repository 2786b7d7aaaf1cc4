# A pod that was set down passed for working (T320)

2027-01-09

**Found by.** An independent reader.

**How it showed.** A pod's interface was set down, and its file removed, while its agent was dead. The far host then let its connections go, and each sent a window with no grant.

**Cause.** The next agent cannot look into that namespace, and guessed that it had lost only its file.

**Fix.** It says that it does not know. The far host keeps the window shut until the pod's own TCP sends a segment, as it does in answer to a probe of that window.

**Cost.** Towards a namespace that lives on, the next write waits about 0.3 s. Towards a dead one it waits for TCP's time-out.

**Tests.** `TestAConnectionToAPodThatWasSetDownIsNotLetGoLater` and `TestNothingRunsFreeTowardsAPodThatWasSetDownWithNoAgent`. The latter's first run showed that the agent's own injected segment passed for the pod's.
