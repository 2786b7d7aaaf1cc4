# A Spark rerun inherited a cancelled coflow (E3)

2027-01-09

**Found by.** An independent tester.

**How it showed.** An application failed, and ran again under its ID. The sound second run was cancelled with the first one's reason.

**Cause.** A coflow's name had the application's ID and the stage's number, and both repeat. YARN's attempts share an ID too, though YARN was not run.

**Fix.** Each driver adds a random number to the ID in its names. The name of the recurring job is unchanged.

**Tests.** `TestARerunUnderTheSameIDInheritsNoEnding` in `internal/lab/spark`.
