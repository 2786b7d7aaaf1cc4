# AB2: An old package took a seal for a delivery

2027-01-09

**Found by.** An independent tester, who was checking the fix of M1.

**How it showed.** A Python block with `until="delivered"` shared its name with a block whose server read nothing. It reported `delivered`, and its coflow failed.

**Cause.** The package of 0.3.0 takes the success of a provisional `/v1/seal` for that. The first fix made that mean only that the seal was committed.

**Fix.** Such a seal succeeds only once the coflow is complete. That was not enough, as the tester showed: the package leaves `provisional` out of a repeat. So the same holds for any seal with `received` and a `caller` from a client that states protocol 12.

**Test.** `TestAProvisionalSealSucceedsOnlyOnceItsCoflowIsComplete` in `homes`.
