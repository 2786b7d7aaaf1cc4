# An administrator's repeated call took effect twice (C31)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** The client repeats a call whose answer is lost, as at a failover. Each changing call was tried so, or read.

| call | its repeat used to |
| --- | --- |
| removing a host, a tenant or an issuer; withdrawing an invitation | say "not found", or remove a namesake that had been made meanwhile |
| setting a tenant, a host, an issuer or the settings | undo what another administrator had set meanwhile |
| making a token or an invitation | leave a second valid one, which nobody held |
| adding or removing a member | undo the opposite change, if that had come between |
| moving the leadership; finishing an upgrade; joining | do no harm |

**Cause.** [Generations](../security/a-late-call-undid-a-setting.md) void a copy that comes late, but nothing said that an earlier copy had succeeded.

**Fix.** All copies of a call share a random header. The entry that makes the change also records the call, and the setup keeps the last 1,024. A repeat then changes nothing, except that it replaces a token which nobody has heard.

A call that revokes its own token is still refused when it is repeated, with the true reason that the token has been revoked.

**Cost.** Up to 30 kB in a snapshot, and a new field in the log.

**Tests.** `TestACallWhoseAnswerIsLostTakesEffectOnce` in `internal/coordinator`.
