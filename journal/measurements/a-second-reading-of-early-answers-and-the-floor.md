# A second reading of early answers, the floor and the connectors

2027-01-10

This is a model's reading, by one that wrote none of the changes. It covers the agent, `sched/host`, `sched/gate`, the clients and the connectors, from `f264596e` to `fc5d0acb`.
It was mostly reading. We ran single tests where we had a doubt, and no load. Its own mend and its marked test have had no further reader.

## Findings

| what | how we knew | now |
| --- | --- | --- |
| **Clear text reached a host with `encrypt_payload`.** A claim was answered early, written to and released. The server's agent then restarted with that setting, and refused it. That refusal also says that the host cannot schedule in place, which lets a connection run free. Only a claim that was still open was reset. | A test read the bytes at the server, whether that host kept `in_place` or not. | Mended. Such a refusal always resets. See `TestAPromisedUploadNeverLeavesForAHostThatHasComeToEncrypt`. |
| **A dead agent went on telling its peers their mode.** Its flags stayed in its signals. So it could undo the off switch on another dead agent's host, or free that host after the operator had gone back to enforcing. | On three hosts, such a host sent 18 to 29 times its capacity for the 5 s that we watched. | Mended in `912593cd`. See `TestADeadPeerNoLongerTellsAHostItsMode`. |
| **Spark's broadcasts could deadlock for five minutes.** A piece waited for its stage's admission under Spark's lock on that broadcast. A stage that had the tenant's last place could need the same one. | By reading. We did not run it. | Mended in `7e6fc572`, with a unit test only. The piece goes direct after 2 s. |
| A Go block that only sends is unverified if it calls `SyscallConn().Control`. The changelog had no step for that. | By reading. | The changelog has it. |
| A cancel resets a released connection, if the server's host has yet to hear of its early claim. | A trial with that agent paused. | Documented. Otherwise the server's kernel could keep a label with no claim, and hold the connection for 70 s. |
| The reference said that every late refusal resets. One that says the port is no longer scheduled lets the connection run free. | By reading. | Documented. |

### A late refusal does not reach the server (LR1)

An agent resets a connection by giving its own socket a reset, and leaves the other socket to the other agent. After a late refusal that agent has never had the connection.
So a server that waits for the request learns nothing until it writes or sends a keep-alive. Go's took 15 s. No byte is lost, and the client has its error at once.

Destroying the socket would send a reset, but gives the client `ECONNABORTED`. It has since been mended with no new program: once the socket is gone, the agent has the server's last ACK arrive again, and this host's own TCP answers that with a reset. The test is `TestALateRefusalResetsTheServerToo`.

## Where we found nothing

| change | what we looked for |
| --- | --- |
| Early answers | Each order checks revocation, the ticket's kind and the socket's owner. A restart of either agent voids all welcomes, so none outlasts a new `encrypt_payload`. A new connection's bytes get no floor while the other agent is dead. |
| One step for all that is ready | Every call is followed by a step. A claim's note and the narrowing of its window do not wait for that. |
| Dozing | A packet or a change wakes a connection. A pool of standing grants that shrinks wakes those that hold them. Other news can wait 1 s. |
| The floor's funds | A payment that races the agent's collection is undone or counted. We measured no port ourselves. |
| The handshake's rule | Resets are exempt, and a later segment waits only for the first ACK. |
| Bills in pinned memory | A kill between a claim's settling and its note's removal bills nothing twice. |
| The count of a cancelled coflow | The claim's wait for its reset is bounded by the socket's destruction, and it counts only bytes that were sent. |
| A block's word | The three programs in the documents only send, and the check of a release confirms. We read them, and did not run them. |
| A Spark that the jar does not fit | The driver and each executor refuse to start under `encrypt_payload`, also if they cannot ask their agent. It runs unscheduled even with `whenUnavailable=fail`, by design. A broadcast that goes direct is in clear text, as all were. |

## Changed checks

| check | verdict |
| --- | --- |
| `TestConnectionsThatStartWithNoAgentKeepToTheFloorAndSurvive` bounded the link at 50%, and then only payload at 54.5%. | **Weaker.** Signals and repeats had no bound, and it passed if nothing was sent. `912593cd` bounds the link again, at 77%. The old 50% cannot return, since the floor is now that much. |
| Two tests of an absent agent allow a fifth of a port for each flow, and a tenth more for signals. They allowed a tenth in all. | Looser as far as the new floor demands. The bound is the promise's. |
| A crowd must get 90% of half a port, and not of 7%. RF5's marked test became one that wants 90% of the floor beside 49 idle connections. | Stricter. |
| `TestAPortKeepsRoomForAFloorThatHasJustEnded` has the kernel report its bytes. | As strict. |
| The benches of `gate` and `host` set the share lag to an hour, and so does Spark's `TestStageHeldInTheSlice`. | As strict for the slice, which weights would hide. But those tests no longer run the default. With it, 11 of the short ones fail. Each bounds what the slice or probes give a flow or cost it, and the weights then give more. |
| Ten checks of blocks that read want unverified, and not complete. | As strict. The rule demands it, and a break still fails each. Two also run with the word. |
| LT1's marked test passes, and the random test of the ledger excuses no restart. The test of its flag went into `wantCount`. | Stricter. |
| A host's report at a connection's start is now demanded only of `BeginAloud` in a small cluster. | Looser by design, for pools and large clusters. A loss is still reported at once, and an open connection within the longest gap. |
| The agent's state opens in format 2, and a small one is still saved in format 1. | As strict. |
| The header's samples were replaced. | Accepted. A header is never stored, and one protocol is spoken. |
| Spark from 3.50 on is checked, and not refused. Bypassed bytes are counted with results, since broadcasts are now scheduled. | As strict for the new rule. |
| An escape's message, new arguments in the tests of Dask and Spark, and moved names. | No check changed. |
