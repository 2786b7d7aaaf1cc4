# A pool's first claim waited for two agents (LB1)

2027-01-10

**Found by** the author of [early answers](../../decisions/a-claim-is-a-label.md), as a case of a dead agent. A trace of stalls under overload then showed that it is the usual case there.

**How it showed.** With 40 hosts on three cores (`tools/limits/run flows place`), 25 stalls lasted over a second. We had each agent print the kernel's state of every lane that stood still. Eight of the twelve longest stalls of a single flow were a new connection's first bytes, under a claim that had been answered early. The connection had no key yet.

**Cause.** The kernels learnt each other's keys only from the agents' messages: an Open each way, through two busy agents and a link. Until then no ask could leave, and the request had to wait, since the server's kernel could not have held the answer.

**Fix.** The client's first signal introduces the connection, with its own key and its label. The server's kernel takes a slot, as it does for [a guard](../../decisions/a-server-guards-its-port.md), and both use that key.
The connection is then like a paired one whose label has overtaken its claim, for which the floor, the counts and the agents' restarts were already solved. If the server's agent comes first, it takes the client's key too, so its first ping pairs them.

The kernel takes introductions only on `tunnel_ports`, not under `encrypt_payload`, and while a quarter of its slots stay free. A stranger who forges one has its own connection held to the floor, for 70 s.

| considered | against |
| --- | --- |
| Let a unit leave with no credit. | The server's answer would run free and uncounted, and a server that closes after its request would fail a sound coflow. |
| Answer no first claim early. | The program would wait just as long, only in its claim, where the audit does not look. |
| Introduce only after 200 ms. | The race between the kernel's slot and the agent's would be rare, and so untested. The first ask would also come a round trip later. |

**What it gained by itself.** These are single runs on three cores, with [the new minimum](../../decisions/progress-needs-no-agent.md) in both.

| | longest stall, s | stalls over 0.6 s; over 1 s | small p50 / p99 | mean CCT, ms |
| --- | --- | --- | --- | --- |
| without introductions | 3.36 | 98; 31 | 165 / 2,150 | 6,543 |
| with them | 0.75 | 4; 0 | 109 / 1,270 | 5,202 |

**Tests.** `TestAPoolsFirstClaimMovesWhileTheServersAgentIsDown` and `TestAHostThatHasComeToEncryptTakesNoIntroduction`. Four older tests needed a connection that waits unpaired. They now stage that on a path that drops signals, and check what they did.

**A bug in the first version.** The server's kernel draws an ACK from its TCP by repeating four old bytes. It took their place from a field that a new slot had not set, so once in some 65,000 introductions they could have entered the stream. We found that by reading, while we traced a server that had never answered. `TestAnIntroductionRepeatsOnlyOldBytes` shows it. A ping to a slot that has yet to see an ACK now draws one too.

**A second one,** found by a second reader. Signals also pass the off switch on, and an introduction needs no secret. So a stranger could turn off the scheduling of a host whose agent was absent. A slot now ignores that word until an agent has paired it, and all such slots share one coflow's turns for the minimum. `TestAnIntroductionCannotPassTheOffSwitch` shows it.

**Cost.** While a server's agent is down, its kernel goes by that agent's settings. So a first claim's bytes can arrive in clear during the restart that turns `encrypt_payload` on, as a later claim's already could.

**What is left.** A path that drops signals still needs both agents. So does a connection whose server has kept a slot while its client has lost its own.
