# Floods: a pool, and a floor for each caller

2027-01-05

Status: current

Every queue had a bound, but the bounds multiplied. A client could have 96 MB of answers waiting and an agent could have 2,048 clients; a request could have 1 MB and a tenant
65,536 requests. And a bound that all callers share is a lock-out: 2,048 silent connections kept every job from an agent whose `/readyz` passed.

## What was measured

Real processes on one crowded machine: one coordinator and two agents with ports of 25 Gbps, 25 s of each flood, one run each, by
`go test ./test/e2e -run FloodsAtOnce -long -v`. The figure is the peak resident size in MB of the node under attack, which is about 40 when idle.

| flood | node | before | after |
| --- | --- | --- | --- |
| 30 connections open flows with no ticket, and never read the refusals | agent | 3,875 | 45 |
| 2,100 silent connections | agent | 58, and no other tenant got in | 54 |
| 1,000 connections send most of a frame, with no ticket | agent | 780 | 110 |
| 100,000 flows with bytes and no reader | agent | 1,001, and no other tenant got in | 305 |
| 1,000 tunnels to a server that does not read | agent | 5,345 | 445 |
| 2,000 requests stall in their body | leader | 6,231 | 165 |
| 1,000 connections send most of a call, with no token | leader | 2,059 | 129 |
| 60,000 calls that watch the leader | leader | 882 | 278 |
| all at once | agent; leader | the test could not open its tunnels | 595; 409 |

After each, another tenant registers and moves a flow while the flood goes on. Half of these floods were found by asking what else multiplies.

## The options

1. **Lower each bound.** A client of a fast port needs 16 MB in flight and a tenant thousands of tunnels, so the products stay in gigabytes.
2. **One total for the node.** Memory is safe, and the first flood locks everybody out.
3. **Equal parts.** With 40 tenants a lone one gets a fortieth, and parts must be taken back when a tenant arrives.
4. **Bounds by Unix user.** One person can have 65,536 user IDs in containers, and a coordinator sees none.
5. **A dynamic threshold**, as switches share their packet buffers: a caller may hold as much as it leaves free. Nothing is ever taken back, and the pool never runs out.

We chose the fifth, in package `budget`, and added a floor, since twenty floods in a row would otherwise leave a millionth. The others lost on paper.

Where it can, a node waits and does not refuse: it leaves bytes in the socket, or stops reading a client that does not read. Hanging up would abort an honest client's flows only because it was paused.

## Tunnels

A tunnel's writer lives in the agent, so its bytes are the agent's memory. It kept all of a window that the agent had long taken back, up to 12 MB, and a buffer of 256 KB besides.
A limit on the number of tunnels can deadlock a job, so the bound is on bytes. A tunnel reads from its program only what it has room for, and may always hold 32 KB.
That makes it wait for acknowledgements, which used to come only every 2 MB. The far reader and the near agent now pass them on whenever a tunnel runs dry.

## Wrong guesses

- We charged a flow that has no reader to its tenant. The receiving agent has seen no ticket by then, so all such flows fell to tenant 0, and a flood locked that tenant out. They now count by coflow.
- We expected all floods together to stay under 600 MB in use, and the first run took 742. Smaller pools gave 630 and 614. A profile then showed tunnels that had read while they had room and waited with
  the buffer when it had shrunk; mending that gave 590. A waiting flow still costs about 1.5 KB.

Two runs each of `bench link`, on a machine too crowded to prove a small difference, gave 24.7 and 25.0 Gbps against 18.1 and 24.8 before, and with 5,000 busy streams 19.3 and 22.8 against 20.7 and 24.7.
