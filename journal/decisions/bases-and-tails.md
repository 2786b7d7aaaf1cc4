# Rebuilding the count of a dead agent

2027-01-05

Status: superseded by [marks](../bugs/counts/counts-stayed-short-after-reboots.md)

A black-box audit killed one host's agent several times, rebooted the host, and then killed the leader. The new leader's count was short by 1.37 s of sending, and in another run by 3.7 s.

## Why the count stayed short

[Until now](the-final-count.md#what-a-dead-agent-never-reported) a host's total was the larger of two figures: the sum of what its agent's incarnations had reported, and what readers proved over all incarnations, plus the bytes that had been declared *spent*.
The first figure lacked the last interval of each kill. The second lacked every byte whose reader had died with the agent. After a reboot and a kill, both were short, and taking the larger mended nothing.

We reproduced this in the simulator, with a coflow that runs at full speed during the faults and only trickles at the failover (`go test ./internal/lab/sim -run CountsSurvive`). The old code fails four of its five cases.

## Options

- **A high-water mark for each flow, at the leader.** It is exact and simple. But the leader needs each mark *before* the crash, so every moving flow would be a row in every report and checkpoint.
- **Count at the senders.** A receiver's death then costs nothing. But a sender's successor sends again what its predecessor had sent and lost, and cannot know how much of that was counted.
- **Count for each pair of incarnations, and let the survivor report.** It is exact for any one death. When both agents of a flow die, or a flow stays on one host, the whole pair is missing and hides the others.
- **Put the agent's running count into each receipt and acknowledgement.** Whoever saw the last one relays it. This is nearly enough, and misses only what other flows delivered at the same moment. That is a few frames, but they stay missing, and a coflow that later trickles needs over a second for them.
- **A running count, taken when nothing is under way, plus what each flow has carried since.**

We took the last. The count at such a quiet moment is a *base*, and what a flow has carried since is its *tail*. No byte is in both, so the base plus any of its tails is never too much, and the base plus all of them is exact.

A reader gets its base and tail in each receipt, and keeps the last receipt from each agent. A successor adds up the tails of the highest base that it is shown. A sender gets the base in two fields that a receiver's messages did not use, and knows its own tail.
When it loses its link it tells the leader, which adds up the senders' tails. Either kind of witness is enough by itself.

The leader now keeps one rising number for each incarnation, and nothing else. The second figure, the spent bytes, the two reserved encodings in checkpoints and the rule for which incarnation came last are gone.
A gap that has been made up is an ordinary count in the next checkpoint, so it cannot be lost again. While no link breaks, no message is added and none between agents is longer. A frame to a local client has 38 more bytes.

## Wrong guesses

We first wanted to take a base at every report, whatever was under way, and let witnesses keep their last two. But a frame that is stamped just before a base and handed over just after is in neither sum.

We also wanted a sender to claim all that it had sent as soon as its link broke, and the receiver's successor to skip those bytes. If the sender's agent then dies too, nobody knows what to skip, and the count is too high.
So a sender closes a tail only when its flow has ended, or has resumed at a known offset.

## Results

All of these are simulated.

| | old code | new code |
| --- | --- | --- |
| `TestCountsSurviveKillsAndReboots` | 4 of 5 cases fail | none fails |
| `torture --scale 250` with the stricter audit | 1 of the first 40 seeds fails, by 8.4 s | none of the first 600; at worst 0.55 s is rolled back |
| the golden figures | | unchanged |

One emulated run of `peak` on 6 hosts, with 16 kills, reboots, lost disks and failovers, rolled back at most 0.47 s in 2,554 answers (shared machine).

The audit used to excuse any killed receiver whose readers might have gone. It now does so only if a sender could not tell either. It also left out a retry's bytes from the moment when its coflow could have completed.
It now counts them for as long as the coflow is known to have been active.

## What is left

**No scheduler can count bytes that nobody living has seen.** Let a flow's reader and both of its agents die before any of them has told a third machine. The survivors then know the same as if the bytes had never left, so any count is too high in one case or too low in the other.

Two smaller cases are within a scheduler's reach, and would need a mark for each flow at the leader. Both need a reader to die together with its agent. They cost only the bytes that arrived after that agent's last messages, which is at most its credit window of about 4 ms of the port.

- A sender cannot close its tail until it knows that the reader will not return, which is 5 s after the agent has.
- If one sender since the last base has died too, or cannot reach the leader, the sum of the tails is incomplete. The leader then uses the last running count that any sender heard.

A count is still too high if one attempt is delivered twice, as when a program starts it again from byte 0 after a reboot.

## Two neighbours

A reader used to wait a minute if its sender's host rebooted and its own agent restarted, because the new agent did not know whom to ask. The receipt now names the sender, and the reader gets its error after about 6 s.

An acknowledgement is still lost if the leader and both agents die within about 0.6 s, and both tasks have exited. The coflow then fails as abandoned, which is within the promise. Closing that window takes a sync or a commit before each writer's `Close` returns. We left it.
