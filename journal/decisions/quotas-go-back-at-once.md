# Quotas go back at once

2027-01-09

Status: current

## The problem

A quota's slots count against its tenant until it is released, or fenced after 11 minutes. Only the same agent could release it, and only with the job's token.
So restarts (C150), a restart and a lowered limit (M9), and short-lived tokens (GA5) each queued a tenant that had room.
[Shrinking an inherited quota](a-restart-frees-its-slots.md) left a slot for each restart, did nothing for the other cases, and needed a log entry that protocol 12 lacks.

## Options

| option | result |
| --- | --- |
| The leader stops counting the slots of a home that does not answer a recall. | Not built. That home may only be cut off, and admitting, so the limit would not hold. |
| The same, and it refuses late tickets that find no room. | Not built. Sound jobs would fail where now they wait. |
| The home releases a quota under its own pass. | Chosen, for a refused token, for a stop, and for the last agent's quotas. |
| Slots count for at most half of the present limit. | Chosen too. A lowered limit ends no active coflow either, so it never held at once. |

The earlier entry turned down a release by the next agent, since every registration would wait for a write. [It now does anyway](only-the-log-confirms.md), so the store has each ticket in use, and `ShrinkQuota` is deleted.
The model finds no breach with the release. It finds a void ticket if the agent releases before the hand-overs, and a ticket from a dead quota if it releases while it can still admit.
A Go client of 0.3.0 would not wait for that write, so it gets no provisional ticket.

A stopping agent first has an empty release committed. If that fails it keeps its quotas, so that a restart during an outage still admits. A stop takes two commits longer, and at most 0.5 s.

## What is left

A host that dies, reboots without stopping its agent, or is cut off keeps its slots until the fence. All such slots together take at most half of a limit.
The leader hears the same from a dead home and from one that is cut off and running a coflow in each slot. To admit others in their place would exceed the limit in the second case, so it must wait in both.

An independent tester then found three more cases, which are mended: [a busy agent's stop](../bugs/log/a-stop-leaked-slots.md), which the release at a stop had brought about, [a restore](../bugs/log/restored-quotas-blocked-a-tenant.md), and [forgotten seals](../bugs/log/a-restart-forgot-seals-that-freed-slots.md).
