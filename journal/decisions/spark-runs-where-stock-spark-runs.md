# The plugin runs where stock Spark runs

2027-01-10

Status: current. It amends [knowing the agent](knowing-the-agent.md).

## The problems, and the options

**Each call of a jar read `/proc/net/tcp` twice,** which takes 10 to 90 ms where a namespace has few sockets.

| option | result |
| --- | --- |
| Read only up to the listener's line. | Not built. The kernel fetches the next socket before it stops, and that is the long walk. |
| Repeat a call that fails on a kept connection. | Not built. A new agent would take a repeated provisional registration for a new one. |
| **Keep up to four connections, and read each for 1 ms before its next call.** | Chosen. A channel could look without waiting, but any interrupt closes it. |

A first call, one after 50 s of rest, and each pool or tunnel still pay for the check.

**Under `userClassPathFirst`, a job's own Netty became the plugin's,** and the job died of a `LinkageError`. Refusing the setting would have named the cause. Instead the plugin loads its two halves again, with Spark's loader as their parent, and the job runs scheduled.

**`numConnectionsPerPeer` was ignored.** Each fetch now draws one of so many, as in stock Spark. Opening another only while all are busy would save claims, but would differ from what the user has tuned.

**A newer Spark did not start.** The version says little: what matters is whether the fields, classes and methods are still there, and the JVM finds that out only in the middle of a job.

| option | result |
| --- | --- |
| Look only for the six private fields. | Not built. A changed constructor would fail each fetch. |
| A list of all that the plugin calls. | Not built. It falls behind the code. |
| Read the names from the plugin's class files, and find each by reflection. | It refused Spark 4.3. Reflection loads the types of all of a class's members, and one needs a protobuf that Spark does not ship. |
| **The same, with method handles.** | Chosen. It runs only on versions that the jar does not know. |

It also demands that the stand-in for Spark's client passes on every public method. No check can see a change of meaning behind the same names.
The test's newer Spark is 4.3 under another number, once whole and once without a class.

## Broadcasts

In a trial of several teams, 42% of an interactive team's bytes passed no gate, and its queries with a broadcast were its slowest.

| option | result |
| --- | --- |
| Claim each of Spark's own connections for the tenant's standing coflow. | Not built. Listed ports do the same, and had the plugin's p95 in that trial: 2.06 s against 2.04. That coflow has no rank of its own query. |
| Schedule every broadcast. | Not built. Each stage's code is one, so even a stage that reads no shuffle would wait for admission and a claim. |
| **A piece of 256 KB or more joins its stage's coflow.** | Chosen. It costs a question to the driver for each piece, since Spark does not pass the size on. |

The first copy comes from the driver, whose block manager has read its port before any plugin starts. The plugin moves it into the listed range, unless the user has chosen a port or the range is narrow.
A piece never waits for an agent, since a driver may be outside the cluster. It first waited for admission like a shuffle. A second reader saw that it does so under Spark's lock on the broadcast, which an admitted stage may need, so now it waits 2 s for each stage. In local mode the service stays Spark's: a first version replaced it before it had started, and then no shuffle's connection could be opened.

**Not measured:** whether queries gain. That trial needs more cores than we had. The rows that a driver collects for a broadcast still pass no gate.
