# YE1: Spark read another application's rows

2027-01-10

**Found by.** A tester of the clients and connectors.

**How it showed.** An executor was killed while a task still had blocks to fetch from it. Another tenant's application then started an executor on that host. The job succeeded, with 90,000 of the other tenant's rows in place of its own. The other way round, second copies of cached blocks went into the stranger, whose next job took them for its own.

**Cause.** The plugin starts all executors' ports at the first of `tunnel_ports`, so a newcomer takes a dead executor's address at once. Stock Spark draws from some 28,000 ports. Its block server checks no application's ID on a fetch or an upload, and every application numbers its blocks from 0.

| option | why not, or why |
| --- | --- |
| Start at a random port of the range | With 100 ports it is wrong once in 100 deaths. |
| Ask the driver before each fetch whether the executor lives | It costs a call for each fetch, and the driver may not know yet. |
| A handshake of the plugin's own | The stranger may have no plugin. |
| **Have Spark's server check the ID** | Chosen. `GetLocalDirsForExecutors` is the one request in which it does. |

**Fix.** Each connection that a block manager opens to another asks that first, before it carries anything. That covers scheduled and direct fetches, uploads and the driver's fetches. The server says why it refuses only in its error's text, so a later Spark with other words would pass unchecked. The test pins the words of 3.5 and 4.3.

**Test.** `TestNoApplicationGetsAnothersBlock`.

**Cost.** One round trip and a few kilobytes for each new connection, and nothing for a warm one.

**Still open.** A job with no plugin that sets `spark.blockManager.port`, as inferred coflows need, has the same fault in Spark itself. None of our code runs in it. The README now asks such a job for a secret of its own.
