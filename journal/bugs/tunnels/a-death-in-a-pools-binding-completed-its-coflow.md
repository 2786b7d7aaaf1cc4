# A death in a pool's binding completed its coflow (T322)

2027-01-09

**Found by.** The developer who mended [the same in plain tunnels](../in-place/a-killed-writers-coflow-completed.md).

**How it showed.** The client or the server of a pooled connection was killed before that was parked, and the coflow completed.

**Cause.** A binding took any end of its program's stream for that program's own close.

**Fix.** It asks the kernel's record of deaths, and leaves the coflow unverified. It does not fail it, since a pool's server may well have given its whole answer.

**Test.** `TestAProgramThatIsKilledInAPoolsBindingMakesNoCompleteCoflow`.
