# The connectors of 0.3.0 wait out an outage (QH6)

2027-01-09

**Found by.** An independent tester.

**How it shows.** Under upgraded agents, their new shuffles wait until a leader returns. The results are right.

**Cause,** by reading. They do not register with `entrances=any`, so each worker's host needs the leader before its first connection.

**Why it stays.** The agent could only guess which old callers are connectors, and a wrong guess makes a seal wait for every host. The changelog says to replace the connectors first. There is no test.
