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
