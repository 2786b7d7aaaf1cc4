# Who holds the bytes

2027-01-04

Status: current

A flow must resume at the exact byte after either agent restarts, and an agent must stay under 256 MB with 5,000 open
streams. Yet a flow that is being served needs about 4 ms of the port in hand, which is 12 MB at 25 Gbps, and which flow is
served can change at any moment. Twelve megabytes for each of 5,000 is 60 GB.

## The choice

We considered three homes for the bytes that are not yet acknowledged. Only the last was built, so there are no figures for
the other two.

- **The agent's disk** would survive a restart by itself, and would put an fsync on the path of a 3 ms shuffle.
- **The agent's memory** does not survive a restart, so the client needs a copy anyway.
- **The client.** It has the bytes already, and if it dies its flow is lost whatever we do.

With the client holding everything, the agent's copy is only a cache, and that settles the problem of memory too. The
agent may drop any bytes and say "go back to this offset". The same message serves a broken link, a restarted receiver, a
first window that there was no room for, and taking memory back from a flow that has lost its turn. It needs no epochs: the
bytes at an offset never change, so the agent keeps whatever comes next and drops the rest.

All flows share 48 MB. Each gets up to half of what is free, and never less than 8 KB, so that it can be served at once.
When a flow cannot have its fill, those that have not been served for 20 ms give theirs back. With 5,000 backlogged streams
to 1,500 peers the agent peaked at 138 MB (`bench link --peers 1500`, emulated, shared machine), before it [shared memory](lending-memory.md) with its clients.
[Later](a-thousand-streams.md) we made flows earn their windows, since halves end up as equal parts.

Received bytes wait in the client as well. The agent gives credit only for room that the reader has, so a slow reader
stops its own flow and no other. A client that is paused reads nothing at all, and then its room is no bound on what queues
in the agent. At 16 MB all of that client's flows lose their credit until the queue has drained.

Tunnels use the same client, over a socket pair within the agent's process. That costs them a copy, and saved writing
retention, resume and back-pressure a second time.

## Wrong guesses about windows

**Too large on slow ports.** The least full window was 256 KB at first, to wake clients rarely. In the burst of `peak` on 100
hosts thousands of waiting flows each filled one, in the client and again in the agent, and a sixth of the profile was
page faults. It is now 120 KB, and a flow that is waiting keeps only its first 64 KB. On 12 hosts the agents' faults fell from
34,100 to 26,400.

**Too small on fast ones.** We sized windows as if 8 streams shared the port at each moment, and gave each 4 MB. But the
flows of one coflow take turns, so one of them needs the whole port, and 4 MB is less than its credit. We found it
by asking why a link ran at two thirds of its speed while no stage of it was more than three quarters busy.

## Bugs

Restarting agents at random under load passed at the first try: about 3,000 flows through 60 faults. Every bug below is in a
corner that it does not reach, and has a test of its own in `internal/agent`.

- **A flow opened while its agent was down counted as resumed,** and so got past a drain and past the check for a duplicate.
  A flow is now resumed only if its opening was written to an earlier connection.
- **An abort made while the agent was down was lost,** and the reader at the far end waited for ever.
- **A reader could fall silent.** It reports after each quarter of its room. When thousands of other flows shrank that room
  below the quarter that it had been told, it read all there was and had nothing to report. We had first guarded against this
  by letting the room shrink only by half at a time, which fails at the third halving, and across a restart.
- **`defer w.Close()` could beat the abort** that a cancelled context starts on another goroutine, and turn a part into a
  clean end. Close now looks at the context itself, and also aborts if a Write is still blocked.
- **A confirmation made after a restart** waited for the sender to state the flow's end again. If the client then left, nothing
  ended the flow. A run of the tests that took a minute too long made us look.
- **The two ends gave different errors** for a cancelled coflow, depending on whether the lease or the peer's abort came
  first. An abort now carries its cause.

## A dead link costs nothing to watch

Pings on 3,000 links would use more than the 1% of a core that an idle agent may have. The kernels do it instead, with
keep-alives and a user timeout of 1.5 s. That finds a failed path or a dead machine, and not a paused agent, whose kernel still
answers. A paused agent needs no finding here: its credit expires, and the coordinators fail its coflows if it stays away.
