# Connectors for Dask and Flink

2027-01-08

Status: current

## The problem

Only Spark could name its shuffles. Beside a registered giant, a small job of Dask took 2.39 s and one of Flink 10.99 s, where plain TCP had 1.45 and 6.43 (emulated, four hosts at 300 Mbps, release 0.2.0).
Spark's plugin has 3,400 lines, so it was no model for another.

## What makes them small

Each has a few hundred lines, because of three things that Spark's plugin does and they do not.

| Spark's plugin | these | the cost |
| --- | --- | --- |
| hands pooled connections from stage to stage | dial anew for each shuffle | a handshake and a claim for each pair of workers |
| seals a coflow that is unused for 5 s, and registers its successor | ask for an idle time-out of 24 hours | a dead master's coflows keep their places for a day |
| has a setting for a missing agent | wait for 10 minutes | no way to go direct |

The default time-out of 10 minutes would not do. Flink requests all of a join's inputs at once and reads them in turn, and a coflow that is abandoned resets its connections. [Keep-alives](../bugs/clients/a-dead-masters-coflows-held-their-places.md) have since superseded the 24 hours.

## Dask

`ShuffleRun` sends through its `rpc` attribute, so each run gets a pool of its own. A comm backend was the other hook, but it sees only an address, and not the shuffle.
The barrier passes only after every worker has had an answer to each shard. That is the receivers' word, and the scheduler's plugin sees it as a transition.
The first worker that sends asks the scheduler for the ticket. So a shuffle within one worker registers nothing.

## Flink

| who registers | for | against |
| --- | --- | --- |
| each reading TaskManager, under a shared name | The coflow starts with its first byte. | A shared name needs the leader, so an outage stops new shuffles. Every host needs the token. |
| **the JobManager, when a producer is deployed** | Its agent admits the coflow by itself. | Flink allows 10 s for this step, and the coflow's age includes the producers' work. |

| when it ends | against |
| --- | --- |
| when its partitions are released, with the receivers' word | Flink also releases the partitions of a lost TaskManager, so the word could be false. |
| at that moment, by the agents' evidence | The JobManager does not know the readers' hosts. One dead host anywhere would hold the coflow for a day. |
| **with its job** | A long job holds a place for each exchange. |

## What failed

- A subclass of `NettyShuffleDescriptor` was to carry the ticket. Flink compares the class for equality, and failed every task. The ticket travels in a subclass of the address instead.
- Turning off Flink's reuse of connections looked like a way to close them after an exchange. From its source, a reader that arrives during the last one's close would then fail. The connector counts readers itself.
- Flink's TLS checks the name of the address that it dials, which for a tunnel was `localhost` (T321). It now dials the producer's address, and a resolver of Netty's turns that into the tunnel's.
- The test's job used `rebalance`, and sometimes sent nothing over the network: the adaptive scheduler gives each reader one whole partition, which may be its own host's. It uses `keyBy`.

## What was checked

`make test-engines` runs each engine on three hosts, in place and through tunnels. Checksums equal the stock engine's with no fault, through a killed leader, agent and worker, and with no coordinator from start to end.
A job that fails has a cancelled coflow. Flink also runs with TLS through tunnels. [A reader](../measurements/a-reader-of-pods-and-connectors.md) ran more cases. Neither engine has run on IPv6.
