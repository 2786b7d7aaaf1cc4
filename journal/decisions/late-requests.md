# Requests that arrive late

2027-01-05

Status: current

A client was cut from the leader, repeated its registration at a follower, and was refused. Then TCP delivered the first copy, which was
admitted and held a slot that nobody knew of. Names make a repeat harmless only while the first coflow exists, and a refusal leaves nothing behind.
Looking for relatives found two more: the copy may arrive after the coflow has ended and been forgotten, and the refusal may come in a later call, as when
Spark's plugin times out and asks again. `TestALateCopyOfARegistrationHasNoEffect` holds back a real connection's bytes, and all three failed.

## The options

Only the last was built. The others lost on paper.

1. **Never report a refusal after a lost copy.** True, but `TryRegister` could then not answer for as long as the overload lasts, and the forgotten coflow still comes back.
2. **A deadline in each request.** It makes a right answer depend on clocks that agree, and the client must wait the deadline out.
3. **Remember each refused request in the log.** Refusals cost no write today, which is what lets a flood be refused cheaply. And a bounded table forgets, while a copy can be as late as it likes.
4. **Reset the connection when it is given up.** It empties the client's kernel, but not a proxy or a paused follower. We do it too, since it also helps the administrator's calls.
5. **A fencing token for each tenant.** A registration counts only in the tenant's current generation. A client that has lost a copy raises the generation before it believes an answer.

The fifth takes one number a tenant, never expires and reads no clock. With no lost copy it costs nothing. With one it costs one commit and two more round trips,
and each other client of that tenant one round trip, once. A generation for the whole cluster would have let one tenant turn back the others' calls.

Our first plan raised the generation with every repeat. But an overloaded leader answers `unavailable`, which counts as lost, so a flood would have raised it without end.
Raising it only after an answer has come bounds that to once for each call.

The client's side is `coflow.Attempts`, a core with no clock or socket. `TestNoCopyOverturnsAFinalAnswer` runs it against the registry while copies and answers are lost, delayed and reordered.

## What is left

A late `Seal` or `Cancel` needs no fence, since every answer to one stays true. The administrator's calls [got theirs later](../bugs/security/a-late-call-undid-a-setting.md).
