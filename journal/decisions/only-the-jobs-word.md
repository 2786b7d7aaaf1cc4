# Only the job's word completes connections

2027-01-09

Status: current, but the word [no longer overrules hosts](silence-is-no-evidence.md)

## The problem

A seal cannot list a coflow's connections. [The earlier rule](one-rule-for-completion.md) had every host that might have had one prove
that its own were read to their ends. That proof had to hold through reboots, slow clocks, removals and restores, and each repair needed another:
a commit for each entrance, fences that outlived agents, numbered starts, and a poll of all hosts. Five known issues were its gaps or its costs
(VB13, VB14, A88, U20, D230), and E8 was its wait.

It also proved the wrong thing. That all written bytes were read does not show that the stream was whole, since a server that fails
closes like one that has finished. Spark, Dask and Flink already sealed with `received` and `accept_broken`. For them no host's answer could change
the ending, and could only delay it by a round of leases and reports and a second commit.

## The options

| option | result |
| --- | --- |
| Mend the proof case by case. | Not tried again. VB13 alone had had several fixes, and [has a proof](six-attempts-at-counts-and-numbers.md) that the rest of it conflicts with opening connections in an outage. |
| Two kinds of ticket: the job answers for one, and the log knows every entrance of the other. | Not built. It keeps the commit before a host's first connection, and the asking of hosts, for a `complete` that still misses a server's failure. |
| Believe `received` at once, always. | Prototyped. A seal took 2.7, 3.0 and 3.6 ms to complete, against 5.8, 6.2 and 7.3 (medians of 300, on three shared cores). It completed a coflow whose break the leader already knew, which `TestNoSealMakesAnOpenOrBrokenTunnelDelivered` forbids. |
| **Believe it, unless the leader knows better.** | Chosen. Its time was not measured separately. |

## The rule

`complete` rests on log entries alone. What hosts report can fail a coflow or delay it, and never completes one. So nothing has to survive on a host,
and no clock, reboot or restore can make `complete` false.

- **Both words** end the coflow in the seal's commit.
- **`received` alone** does too, if the planner knows of no open or broken connection. Members must all apply the entry alike, so the leader
  puts that finding into the command. Such seals share one turn at the planner's lock. We thought of publishing the unsettled coflows in a concurrent map instead.
  That costs a write at each first open and last close, and would not see the reports that wait in the backlog.
- **An open connection** holds the word up until it ends, or nothing has moved for 5 s. A bound from the seal alone would complete a transfer that still runs, and hide its break.
  Waiting only for live hosts does not mend E8, whose *live* end keeps the connection open.
- **No word** gives `unverified` once nothing is open, and every live host has sent a report that came over a heartbeat after that. The leader asks for none.
  Waiting only for the hosts that it knows of would miss one whose first report is on its way. One minimum over all hosts, every 50 ms, serves all coflows.
  A host that has just died costs such a seal up to a second.

The kind of a coflow is fixed by its first registration. If a later caller could add entrances, it could make another's streams end unverified.

### Callers that share a name

The log lists each caller's number before that caller gets a ticket, and takes no new one after the first seal. So the set is fixed when the last word comes.
Callers that give no number cannot be told from one caller's retries, and count as one.

- A caller that dies never gives its word. The coflow then waits for its idle time-out, since a live caller may compute for minutes between its last connection and its seal.
- Acceptance used to be by host. It is now all or nothing, which can fail a coflow whose only break was accepted by the caller that had it. An exit's report does not say whose connection broke, and hosts do not tell callers apart.
- Callers used to have to agree on `accept_broken`, and a block that got the conflict just waited. It would now have waited for its own word, so they may differ.
- An adopted ticket has one unknown caller. Its redemption or its first seal names it.
- A restored backup may lack callers. One caller's word then counts for nothing, as before.

### Older logs

Entries before protocol 14 keep their effect: no such seal ends its coflow, and its digest still covers hosts. Those logs lack some callers, and
members restart from different snapshots. So an older coflow gets one caller, by a rule that gives the same from a snapshot as from its entries.
Across the upgrade, a name that was shared needs a seal with no caller. One caller's word from before it is dropped, and a repeat gives it again.
A repeated older seal that named hosts beyond its entrances is now a conflict, though its first copy stands.

## Wrong guesses

- We first judged every coflow at the end of the planner's turn. Connections need that, since a row that closes one comes before the tally that says it broke. For streams it made the result depend on how reports were batched, which `TestOneTurnOnManyThreadsIsLikeItsPartsOneByOne` caught.
- We first dated the reports from the seal. A dead agent's late report voids its successor's session for a moment, and the coflow would have ended while its tunnel ran. They are now dated from when something was last open.
- A repeated seal may add the word while the planner's `unverified` is on its way to the log. The registry now turns that ending into `complete`. We found this by reading.

## What nobody can know: whether a broken connection's bytes were read (U10)

`failed` says that a connection broke before its bytes were known to be read. It does not say that any were lost, and no system could say more.

Take a tunnel whose client has written a byte. The exit's agent has put it into the server's socket, and then dies. In run A the server reads the byte
just before that death. In run B it never does. The read is a step between the server and its kernel alone, and sends nothing.
An agent can only look for it afterwards, and tell of it later still. So however often it looks, its death can come between the read and the telling.
Its socket is reset with it, and its successor has nothing to look at. The entrance, the client and the leader therefore see the same in A and in B.

Any rule gives both runs one ending. In B a byte is lost, so a rule that fails known breaks must fail B, and with it A. Calling both `unverified`
would hide the break, which is certain in both: the client is reset. The same holds for a client that has read an answer without its end,
where A has a server that had no more to say, and B one whose last write died with the agent.

Only the server's program can tell A from B, and it tells its own job. That job then seals with `accept_broken` and `received`.
`TestFailedMeansThatAConnectionBrokeBeforeItsBytesWereKnownToBeRead` runs both, and checks the reset, the reason, and that the word completes them.

A73 is alike. If both hosts of a delivered stream lose every record before a leader hears them, the flow looks unsent, and "abandoned" is true.
Only the job knows better, and `received` lets it say so.

## What it costs

- A job that gives no word never gets `complete`, even with no fault. A resting Spark stage that has lost an executor is such a job (EE7).
- A job that gives its word falsely is believed, unless a host has reported the break in time.
- A coflow that its seal ends has only its last checkpoint's count at that moment. The rest follows, as for any ending, and the answer says that it is a lower bound.
- A redemption no longer asks which agents' starts its home had missed. Such a coflow's count then stays a lower bound.
