# ZE4: A Spark session's shuffle ran as another tenant

2027-01-10

**Found by.** A tester of the clients and connectors.

**How it showed.** A session had set its tenant and urgency, and ended a query with `foreachPartition`. The shuffle ran as the driver's own tenant, which paid for it.

**Cause.** The plugin read only the job's properties, and Spark copies settings into those only during an SQL action. A tenant that was set for the whole application was lost in the same way.

**Fix.** The driver adds what the job's session says, and then what the application does. It finds the session by walking back from the job's last RDD to the one that a DataFrame has become, which holds a copy of its settings. Our first idea was to read them in the task, where that RDD sets them. But the driver registers a stage before any task runs, and a job's earlier stages do not pass through that RDD.

**Test.** A step of `TestASharedServer`, with two shuffles in one such job.
