# SYN cookies reset a burst's connections

2027-01-10

**How it showed.** 300 clients at once met a backlog of 50, on a listed port. Up to 77 were reset, and none on a port that was not listed.

**Cause.** A server that has sent a SYN cookie, and then finds its backlog full, keeps nothing. It checks each later segment against the cookie, of which the client's first
sequence number is a part, and resets on a mismatch. Plain TCP only repeats its request. We made the client send three kinds of segment with other numbers:

- window updates, whenever the floor raised its limit on receiving,
- probes of a window that we had shut, one byte before the first,
- the second half of a request that a small grant had cut in two.

**Options.**

| option | verdict |
| --- | --- |
| The agent sends no prompt until the server is heard | It leaves the probes and the halves, and a host whose agent is down. |
| Drop such segments | A lost window update costs a probe's 200 ms, and TCP waits 500 ms after a probe that its own host refuses. |
| Move empty segments to the first byte, and hold back later bytes | Chosen. Each empty segment then also completes the handshake, if there is room. |

The rule ends with the first ACK or byte from the server, or once its agent has taken the connection up, so a healthy connection never meets it.
A keep-alive of a connection that has written nothing is left alone: at the first byte it would get no answer.

**What stays.** A first write of several segments leaves as one packet if it has its grant, and is reset just as in plain TCP.

**Test,** in `internal/agent/inplace`. `TestABurstThatOverflowsABacklogUnderSYNCookiesIsNotReset` had 20 resets in 24 connections before, and has none. The 300 clients had none in four rounds.
