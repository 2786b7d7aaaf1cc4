# The agent's jobs get types of their own, and it keeps one lock

2027-01-08

Status: current

`agent.Agent` had 51 fields, and any of its files could change any of them. The rules for links, such as that a striped one is counted until it is dropped, were spread over several files.
No speed was measured for this change, which adds no work to the path of a byte.

| option | verdict |
| --- | --- |
| a lock for each job | Not tried. One step of the core calls back into links, sessions and windows, so every frame would take several locks. See [wake-ups](wake-ups.md). |
| embed groups of fields | That shortens the struct, and hides nothing. |
| **a package for each job that never calls the core** | `directory`, `turns`, `receipt` and `outbox`, beside `acks`. `turns` has its own lock, so a burst of tunnels no longer takes the agent's for its turns. |
| **a type for each table that the core's callbacks use** | `linkTable`, `offers` and `epochs`. |
| **a type for the lock, on which the jobs stand** | `loop` has the core, its lock and its timer. `acksWriter` needs nothing else. `peerLinks` also reads the directory, and reaches the agent only through the nine methods of `linkOwner`. |

The packages and the tables left 44 fields, because whatever fed the core needed the agent's lock, and so the whole agent. With `loop`, and the packages `handshake` and `entrances`, it has 27 fields and 86 methods of its own, where it had 136 methods before them.
Links stay in its package, since they share its lock. Sessions, sources and sinks still point to the whole agent.

## Notes on disk

The files `formed`, `numbers` and `revoked` were English sentences, so mending a word would have changed a format. They are now JSON with a version, through `sys/note`. The sentences are still read.

The log, snapshots and `acks` are protobuf. We did not use it here, because the runbook sends an operator to these files, and their neighbours `roster.json` and `agent.json` are JSON too.
`lone-ports` is such a note too. `roster.json` and `agent.json` got a field for their format instead of the envelope, since an earlier build then still reads them. An agent that is rolled back would otherwise lose the secrets of its receipts.
They stay separate files: `numbers` may fall back to the data directory, and `formed` would be useless there.
