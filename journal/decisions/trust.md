# Tickets that carry their keys

2027-01-04, with additions on 2027-01-05

Status: current

An agent must check a flow's ticket alone, even while there is no leader, and the keys that sign tickets must rotate with
no downtime. Those two wishes pull against each other: the usual answer to the second is to distribute keys, and a
distributed key is one more thing that an agent may lack just when the coordinators are gone.

## The options

We measured only the one that we built. The others lost on paper.

1. **A shared secret (HMAC).** The cheapest to check. But every agent could then mint tickets, so root on any one of 2,000
   hosts could give itself any weight.
2. **Ed25519 keys with ids, kept in the registry and pushed to agents.** This was the plan. Writing it down showed what it
   drags in: a private key in the Raft log and in every backup; a table of keys in the agents' directory and on their disks;
   and a rotation in three phases (publish, wait for every agent, sign), in which an agent that was cut off during the
   first refuses honest tickets after the third.
3. **The ticket carries its public key, endorsed by the cluster's authority.** Each coordinator draws a key in memory, has
   the authority sign it, and draws another every hour. An agent needs only the `ca.pem` that it has anyway.

We chose the third because it does not solve the problem of distribution: it does not have it. There is no key to store,
replicate, back up or wait for, and rotation runs every hour in every cluster, so it cannot rot like a procedure that is
used once a year.

It costs a longer ticket (about 290 characters, against about 145) and a second signature to check. On a shared 32-core
machine, one run of `go test -bench Ticket ./internal/auth/trust`: signing takes 24 µs, an agent's first look at a ticket
136 µs, and each later look 0.12 µs, from a cache. A 10 MB shuffle's ideal time is 3,200 µs, and its two ends check in
parallel, so that is up to 0.04 of slowdown. Remembering endorsed keys too would save part of it; we have not done so.

What we gave up is revoking one ticket key. That is little: the key exists only in the memory of a process that also holds
the authority's key, so whoever steals one has the other, and the cure for that is to replace the authority.

## Coordinators hold the authority

A root that stays offline would be safer. But then a host could not join, and no certificate could renew, without a person,
and a person who must renew 2,000 certificates a year is the likelier cause of an outage. A coordinator can already give
any tenant any rate. We say in docs/security.md what its theft means. The same reasoning lets root on a coordinator make an
administrator's token: the first design had no way back from a lost one but a new cluster.

## Smaller choices

- **Identity, not address.** A certificate names cluster, role, name and host number, and a dialler says whom it wants.
  Hosts can move, and tests can put proxies anywhere. Only coordinators' certificates have names that a browser accepts.
  An agent's gets a dummy DNS name, because curl falls back on the common name when there is none, and a host that joined
  under a coordinator's DNS name could otherwise pose as it.
- **P-256 for certificates**, since browsers do not take Ed25519 ones. Writing a cluster of 10,000 hosts takes 1.1 s on 4 cores.
- **No start date.** It protects nothing here, and locks out a host whose clock is behind. Renewal at half of a year's life
  leaves six months for a clock that is ahead. Tickets last 14 days: 40 TB through a tenth of one port takes 36 hours.
- **Renewal is signed inside the request**, and does not use mutual TLS, because an API port that asks for client
  certificates makes browsers prompt for one. Agents ask at random times, five minutes apart on average, and get the list of
  authorities with each answer. That is all that a rotation needs from them. At first any member answered, to spare
  the leader; a test then renewed a host that had just been removed, at a follower that had not yet heard.
- **A rotation is watched from outside.** In a TLS handshake a server shows its certificate and names the authorities that
  it trusts, before the client has shown anything. So `doctor` learns which step each node has reached with no new message,
  and from what the node really does and not from what it reports.
- **A join token cannot take a name that exists**, or anyone who read it in a provisioning script could become any host.
  That collides with retries, since a join whose answer was lost has taken its name. The registry keeps a hash of the key
  with which each host joined, and the same key may ask again.
