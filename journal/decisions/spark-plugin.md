# Getting between Spark and the network

2027-01-04

Status: current

The aim: each stage's fetches travel as one coflow, with no change to the job, on two major versions of Spark.

## Where to cut in

Our plan, from reading Spark, was the supported way: a `ShuffleManager` with a reader of our own around Spark's fetch
iterator, since the stock reader hard-wires its client. Before writing it we compared the bytecode of that reader in 3.5.10
and 4.3.0. It has changed: 4.3 merges aggregation into the sort when a shuffle has both. A copy would have to follow each
such change, and where it did not, the cost would be a wrong or slower result that is ours and looks like Spark's.

| option | cost |
| --- | --- |
| a shuffle manager and our own reader | a copy of Spark's aggregation and sorting for each version; on 3.5 the jar must be on the system class path, so `--jars` is not enough |
| rewrite the addresses in `BlockManagerId`s | a dead agent looks like a dead executor, and Spark discards healthy map output |
| **replace the one field from which every reader takes its client** | reflection on four private fields |

We took the last. The reader stays Spark's, so results are equal by construction; one jar of Java 8 serves both lines and
both Scalas; and the user names one plugin. The price is that it is not a public interface, so the plugin refuses versions
that it does not know and looks every field up at start-up. The stage comes from the `TaskContext` of the calling thread.

## Whose connections

The next plan was to call the stock client on a tunnel's local port. Its pool is keyed by host and port and never forgets,
while a local port is soon reused for another stage or another server. And its retries would knock on a dead agent's port
for 15 seconds before we heard of it. So the plugin takes unpooled connections from Spark's own factory, which still
authenticates and encrypts them, and runs Spark's block fetcher on those.

When one breaks, the agent says who is to blame. If it was the tunnel, we fetch the missing blocks again and Spark hears
nothing. If it was the far executor, Spark's own retry and recovery take over. Killing an agent for 3 seconds in the middle of
a sort broke 4 tunnels, and failed no task.

Only the driver registers. Executors could each do it under the same name, but then all need the token, and all must agree
on what follows a coflow that has expired or been cancelled.

## Timeouts

Spark's idle timer is reset only by a whole message, so a large block that trickles is cut off at 120 seconds, at either end
(earlier experiments). The planned cure was to have users raise the timeout, also on the shuffle service, which they seldom
control. Since the connections are ours, we send a small read-only request that both kinds of server already know, every 10
seconds while a fetch is waiting. With a stage held at 6% of a port for 150 seconds, a 49.0 MB block cost 49.0 MB. With the
request taken out, the same test moved 63.5 MB: the block was cut and begun again. The requests stop once no byte has come
for `maxWait`, so a server that hangs is still found out.

## What the tests caught

- `PluginContext.hostname()` throws on an executor. We called it only to complain of a wait of over 2 seconds, so the first
  test that killed an agent for 3 killed the executor too, and got three stage retries.
- Spark's retrying listener cannot be nested in another. `direct` hung for ever on its first block.
- A stage that ended at once could repeat its registration before the first call had arrived, which hung one test on crowded cores.
  `6d0ffb28` makes the ending wait, and a test now holds that first call back.
- One test was wrong itself: Spark lists an executor before its plugins have started, so a short job could run wholly on
  the other one. An application now counts as ready when a barrier task has run on each.

## The sort that was 25% slower

All figures are real Spark 4.3.0, 6 workers in network namespaces on one shared machine, 100 Mbps links, a 2.4 GB sort alone,
one run each unless it says otherwise. We watched the kernel's counters for each link, every 2 seconds.

| step | stock | scheduled | what the counters showed |
| --- | --- | --- | --- |
| first try, with BBR, this machine's default | 38.4 s | 46.0 s | one host sent 40% more than another |
| one map task for each executor | 36.2 | 38.5 | stock sent 97 Mbps and received about 88: it loses packets |
| CUBIC on both sides | 31.6 | 39.6 | stock in step at 96; ours in waves, some hosts receiving 95 while others got 15 |
| connections stay open while the stage has tasks | 31.0 | 34.4 | ours in step too, at 87 |
| agents told the links' whole goodput, not 97% (two runs) | 30.9, 31.3 | 36.2, 37.5 | in step, at 82 |

The first gap was our benchmark's: Spark had dealt 48 map tasks unevenly. The second row would have passed, but only because
BBR does badly on these short queues. We made CUBIC the default, since it is Linux's and the harder rival.

The waves were the plugin's fault. It closed a connection after a second without a fetch, so that coflows would complete. But
a gate serves the flows of a coflow that have had least, and a reopened connection has had nothing: it took the port until
it had caught up, which left others idle for a second, so that they were closed in turn.

Then we guessed that the 3% of headroom was simply lost, and took it away. That was worse. Our reading is that the agents'
own messages then queue in the kernel, credit comes back later, and credit is what limits the rate. We put it back.

What is left is not Spark's. One all-to-all coflow among 6 hosts, with no Spark and no shaper, takes 1.11 times its ideal (1.13
simulated) when a frame is 1 ms of the port, as it is on ports this slow, and 1.07 with the 0.5 ms frames of ports over 256 Mbps:
senders and receivers lose that much in pairing off. Twelve changes to the pairing's constants, simulated, gave 1.11 to 1.20.
So the comparison's default is now 300 Mbps, where frames are as long as on a real port, and
[docs/spark.md](../../docs/spark.md) gives both.
