# The audit's server never read a request (A49)

2027-01-05

**Found by.** The outside audit.

**How it showed.** In the outside audit's run 610, a sealed coflow of tunnels was still active after 100 s.

**Cause.** The harness was wrong. A tunnel's opening was held up by lost packets while its exit's host rebooted, and so it reached the new server. That read the request's key, and kept the connection for a task that had died in the reboot.
The 14,720 bytes lay unread in a live program's socket, so the coflow rightly waited. A script with those steps gave the same count as the run, and `ss` showed the bytes.
The client had half-closed and then reset its connection. The agents noticed that only once the server had read everything, and the coflow then failed with that reason.

**Fix.** The harness's server resets a connection that no task has taken within 10 s, as its listeners already did with streams. In that script the coflow then fails, with a true reason.

**Cost.** None: no check has changed.

**Tests.** None but the random runs.
