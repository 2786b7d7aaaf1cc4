# Brief stops among noisy hosts (G63, open)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** The black-box `TestSlowHosts/nudge-agent,excused` stops one agent for 30 ms in every 800, and calls that a fault. On overloaded cores, a tenant fell short of its share in four runs of six.

**Cause.** We ran it again with a slice of 25% and four clusters on five cores, and had each agent log its grade. Agents that nobody stopped were suspect for about 40% of the time, and all four runs passed.
With more load they were so for 50 to 70% of the time, and one run of four was 1.1 s short. A gate keeps faulty hosts from diluting healthier ones, but among suspect hosts it makes no difference. So the stopped host's flows diluted the others'.
The simulator shows the same tenant short on the same port, by 4 to 8 s and also with a slice of 10%, once every host stops for 12 ms twice a second. It passes if nobody's stops count as a fault.

**Why it is open.** Any of the noisy hosts may be the faulty ones, and no agent can tell. Give each of *k* noisy peers a tenant that is far heavier than the last one's. Each tenant is then owed nearly the whole slice if the heavier ones' hosts are the faulty ones.
That takes *k* slices, so no scheduler can serve more than ten such peers with a slice of 10%, or five at the floor. For fewer it could, by dividing the slice once for each peer.
On a busy machine the slice would then take most of each port from small shuffles. We have not built that. A further grade for longer stops would only move the line.

**Test.** `TestBriefStopsThatAreAFaultAmongNoisyHosts` in `internal/lab/sim`, which is expected to fail.
