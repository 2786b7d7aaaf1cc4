# A test measured its ports before the connection was held

2027-01-10

**Found by.** A developer's run of the tests in place, on crowded cores.

**How it showed.** `TestTheMapsOfAnotherReleaseAreReplaced` found all ports at 130% for 2 s.

**Cause.** The new programs took seconds to load, so the peer had found the host bare and let the connection go. Samples every 100 ms showed the whole excess in the first 0.6 s.
The test waited for the new agent to have one connection. That holds as soon as the peer offers its old flow, but the agent holds the connection only once it has listed the host's sockets. The product counts that time as an escape.
With the listing put off by 3 s, and the connection let go, the test failed in 2 runs of 4.

**Fix.** The test also waits for the agent's own claim. It then passed 4 such runs of 4, with the same limit.

**Cost.** None.
