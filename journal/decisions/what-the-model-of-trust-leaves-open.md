# What the model of trust leaves open

2027-01-09

Status: current

## The problem

U26 to U29 and T47 are listed as holes. For each part we asked whether a tenant or a stranger can read, end or lock out another's work by it. [The model](../../docs/security.md#who-is-trusted) trusts the operator, root on every machine, and the coordinators. A tenant may run any program on any host. All of this is by reading. An independent reader accepted the table, and rejected three further arguments of ours, which are below.

## Within the model

| ID | part | why | what another design would cost |
| --- | --- | --- | --- |
| U26 | One JWT cannot be revoked. | The issuer that the operator trusts says who is a tenant, and until when. `issuer set` and `issuer remove` shut its holder out at once. | A list of revoked JWTs, which is a new feature. |
| U26 | A restore undoes revocations. | Only the operator restores, and so asks for the state of the backup. The later log is lost. The command's help and the runbook say to repeat them. | Voiding all tokens at a restore would stop every tenant. |
| U26 | A cancelled ticket works on a new host while the leader is silent. | It is a bearer secret for its own coflow, and opens no other. The host cannot tell it from a live one. | No coflow could start without a leader, against `floor` and `progress`. |
| U27 | A removed coordinator keeps the authority. Renewing revokes no certificate. | Only root there has either key. A leak of each has its own remedy. | Every removal would replace the authority on all hosts. |
| U28 | Every tenant reaches all `tunnel_ports`. | It may run a program on the server's host, and connect from there. Servers must check their own clients. | Ports for each tenant, which would keep nobody out. |
| U28 | Any SQL session can name any tenant in `tokenDir`. | All sessions are one process of one user, to whom the operator has given those tokens. The server can forbid changes of the key. | The plugin would have to authenticate the server's users. |
| U28 | Metrics need no credentials, shared pages may be charged to the agent, and an agent for pods is as mighty as root. | The operator chooses each. Metrics hold no payload, token or ticket. | |
| U29 | `HandOver` took a token's hash on the agent's word. | It no longer reads the hash. | |

## Payload in clear text (U23)

We hold this to be within the model. An independent reader has accepted that.

No promise is of secrecy, and the network is the operator's. An ordinary user can neither read nor forge another's packets: that takes `CAP_NET_RAW`, and a pod's shows only its own interface. A user who takes a dead agent's port 7403 fails mutual TLS before any payload, and cannot relay, since the real agent then cannot listen.
In place, the bytes are the program's own TCP, and as readable as they are without agents. Encrypting by default would turn off connections in place, and with them all pods.

## Not within it

- U24 [delays other tenants' seals](../bugs/tunnels/a-pool-can-delay-other-tenants-seals.md), and X92 [new connections from one address](../bugs/security/hellos-kept-agents-from-a-coordinator.md).
- U29. Calls now [wait for the leader to catch up](calls-wait-for-the-process.md), however many tenants make them. The reports of several tenants' wide coflows can still overload it. That has no test, since one would need more cores than the leader has.
- U26. We had held a JWT's standing ticket harmless. But after `issuer remove` its holder is no tenant, and took part of one's share for 14 days. [That is mended](../bugs/security/a-jwts-standing-ticket-outlived-its-issuer.md).
- U27. We had held a join token's holder to be root. But that token is meant to give only a free name, and a second host at an existing address stops all tunnels to it. [That is mended for the default port](../bugs/security/a-second-host-stopped-a-machines-tunnels.md).
- T47. We had held that [no fix is possible](../bugs/endings/a-reset-writer-was-taken-for-a-stranger.md). But an agent without its capabilities could refuse to open ports unless it is told that its host has one user. [It now does](an-agent-without-capabilities.md).
