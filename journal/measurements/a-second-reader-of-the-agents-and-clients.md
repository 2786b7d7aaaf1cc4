# A second reader of the agents and the clients

2027-01-09

This is a model's reading of all that changed since `9e688bcb` in the agents, the clients, the connectors, the loads and the audits, when [only the job's word](../decisions/only-the-jobs-word.md) came to complete connections. The reader wrote none of it. The mends below are the reader's own, and nobody else has read them.

## What it found

Each was shown by a test that failed first.

| find | mend | test |
| --- | --- | --- |
| A Go block discarded an answer that its job had never read, or up to 16 KB that a library had left, and gave the word. | It succeeds unverified, unless the job confirms. | `TestOnlyTheJobsWordCompletesAGoBlockThatHasDiscardedAnAnswer` |
| A reader of TLS stops at the closing message, which a failing server sends too. It never reads TCP's end, so a Go block completed a truncated download. | The block follows the records' headers, and withholds the word after an alert. | `TestOnlyTheJobsWordCompletesAGoBlockThatReadsToTheEndOfTLS` |
| An upload waited in the port of `forward -- COMMAND` when the agent was killed. The command exited 0, and the coflow was complete. | Any loss of the agent needs `--accept-broken`. | `TestAForwardGivesNoWordForAnUploadThatDiedWithItsAgent` |
| A nameless Python block passed on its name, as its documents allow. In an outage it said `delivered` with the other caller's upload unread. | Reading the name or the ID makes it wait for a leader. | `TestAPythonBlockThatHasToldItsNameIsNotDeliveredInAnOutage` |
| A tunnel ran on hosts that were cut off until its finished coflow was forgotten. A new leader then had it reset. | The record of the unsettled count tells the ending. | `TestATunnelGoesOnThoughItsFinishedCoflowIsForgottenUnheard` |
| While a released claim waited for one unread byte, nothing else on its connection was billed: 8,770 of 1,000,002 bytes. | A closed claim's own bytes are subtracted, and the rest is billed. | `TestUsageHasWhatFollowsAReleaseWhileItsClaimIsUnread` |

Two of the mends were wrong at first.

- The scan of records took a server's reply to a library's own closing message for an end, if a frame of HTTP/2 was unanswered. That cost 2 of 116 runs of `TestBusyHTTPSFailsNoGoBlock` their word. `TestAReplyToALibrarysClosingMessageFailsNoBlock` stages it.
- The first subtraction billed 5 to 47 KB twice in 19 of 20 runs. The kernel's totals move only at tracepoints, and its sequence numbers with each packet. The order of the two looks now puts any error in the tenant's favour.

### Still open

- **Bytes that are under way when a busy, unclaimed connection is claimed can go unbilled.** That was 3 to 44 KB of 4 MB, in 10 of 20 runs. It has no marked test, since that would rest on luck.
- A Python job that drives TLS by itself, with `wrap_bio`, can read to the closing message unseen. So can a Go job whose server pads its alerts. Both are by reading (RL2).
- A Go block gave the word after it had discarded up to 128 bytes of TLS or HTTP/2, which it took for a goodbye. This and the last have [since been mended](../decisions/no-end-is-held-or-guessed.md#the-choices-within-it), and the scan of records is gone.

## The proofs

| claim | verdict |
| --- | --- |
| [Nobody can know](../decisions/no-end-is-held-or-guessed.md#what-nobody-can-know) whether a server that has closed had finished. | Accepted, for any observer that must end a sound stream in bounded time. The sentence on a killed program is a limit of an agent without the tracepoint, and no impossibility. |
| Nor whether a job that only closes had finished, or a pipe's writer. | Accepted. |
| Nor whether a server wanted TLS's closing message. | Accepted for TLS 1.3. In TLS 1.2 an alert shows, but a refusal by reset still looks the same. |
| A block's `delivered` without a leader is true. | Accepted for a block whose name nobody else has, and whose word is true. The first, second and fourth finds were counterexamples. |

Three kinds of job hide their own failure, and could still complete:

| job | verdict |
| --- | --- |
| A Go library gives up, and the job swallows the error. | Wrong where the block discarded the rest of the answer, and mended. Otherwise every written byte was taken, and the peer saw what TCP shows. |
| Python's bare `close` after a caught exception. | Not wrong. A flow's bytes are those that its program wrote. |
| A Go job never begins on an answer. | Wrong, since no receiver took those bytes. Mended. |

**A finished coflow's ticket** gains its tenant no share, which goes by weight. The gates go on demoting its connections by their bytes, and the allowance adds up all of a tenant's coflows. So it gains no more rank than a new registration would. It does escape `tenant-active`, and the bounds on a host's tunnels, claims and coflows are then the only ones. That is by reading. P136 had claimed that such a ticket stops working, and now names the limit.

**A connection that opens after its coflow is forgotten and settled** is reset. That is a visible refusal of a stale ticket, and no breach.

## The changed checks

This reader rejects none. A later reader rejected the longer time-out of Spark's rig (`d7f7980d`), which this one had passed over.

| checks | verdict |
| --- | --- |
| `complete` became "unverified, with no doubt", in the tests of the agents' judgement. | As strict. They also fail on a `complete` without the word. |
| Seals that name attempts; counts that are awaited, and then compared exactly; jobs that add `CloseWrite`, `write_eof` or their word after checking an answer. | As strict. |
| Fences, entrances' commits, the look ahead into orders, held ends and retries, the watching of servers and pipelines, and older releases' pins. | Gone with their mechanisms. |
| Any reason passes where the entrance's agent has died. A forged move leaves no doubt. A seal no longer waits for hosts that are cut off. | Looser as the rule demands. None accepts `complete`. |
| After a recovery, a coflow that had failed may be unverified. | Accepted. The majority that held its ending is lost. |
| A failing job's TLS peer, and a crashing server's client, read a clean end. | Looser as the promise allows. |
| A count that says it is a lower bound need not have the flows' sizes after the word. | Looser as the rule demands. The exact one must have them. |
| The counts that nobody can know demand a flag, and not the bytes. | Accepted as a limit. The guarantees' sentence on it is weaker than the promise, and no audit excuses it. |
| A count may be withheld while *any* host is unheard, or for 3 s of a new term. | Accepted: a leader cannot tell which hosts a job has used. |
| Bytes that an agent could not date make `port_capacity` void, and no breach. | Accepted, since void is no pass. |
| The built-in audit lets one later connection make up for several that broke. | Loose, but it judges only our own loads' word. The outside audit pairs them. |
| `TestACallersWordOutlivesTheLeader` downloads before the first seal. | Accepted. Its first order raced with that seal. |
| The engines' giant is registered for connections, and a reboot after the last read must leave a doubt. | As strict. |

Of the checks that an earlier reader had found weakened, these are restored: `count-unknowable` and its like in the built-in audit, the stalls of allocations, the sampling of `load/sent.go`, the panicking server (10 of 10), encryption in the audit's runs in place, and the marks of OE4, E8, RG5, QG4, QH2 and RG2. QJ2's test has no mark, and still takes the best of 20 against 12 ms, so it catches only a wait that always comes.

## Not read or not run

The simulator, the coordinators, the cores and the benchmarks' peers were not read. Nor were the agent's Unix socket, its check of a port's users, or the reopening of counts, which came last. Spark, Dask and Flink were read, and not run.
The manual's `forward -- curl`, `send -- COMMAND` and refusal of a pipe worked as written, as did a Python block with http.client.
