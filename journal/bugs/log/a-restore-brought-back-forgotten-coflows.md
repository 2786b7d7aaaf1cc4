# A restore brought back forgotten coflows (D36)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** A nightly job was under way when the cluster was restored from an earlier day's backup. `wait nightly` then exited 0, for that day's run, and the name could not be registered again.

**Cause.** The backup held the ended coflow. A new leader takes its first reading of the clock for a jump, and so kept it for a whole `retain-for`.

**Fix.** `restore` and `recover` forget the coflows that ended longer ago than that.

**Cost.** They trust the machine's clock for this, as they already do for new numbers.

**Test.** `TestARestoreBringsBackNoForgottenCoflow` in `test/members`.
