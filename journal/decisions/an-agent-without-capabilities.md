# An agent that cannot check a port opens none

2027-01-09

Status: current

## The problem

The newest kernels let only a process with `CAP_NET_ADMIN` filter a TCP socket. Any other agent cannot hold back a program's close, and the kernel then forgets that socket's user within about 40 ms. The agent refused such a connection and failed its coflow, so a sound job failed at random ([T47](../bugs/endings/a-reset-writer-was-taken-for-a-stranger.md), which lists seven failed ways to learn the user).

## Options

| option | result |
| --- | --- |
| Carry the connection. | Not built. Any user could write into another's tunnel. |
| Count it as a doubt, which the job's word overrules. | Not built. A command that writes and closes succeeds, and `forward` takes that for the word. |
| Guess from `/etc/passwd` or `/proc` that the host has one user. | Not built. Neither shows who may log in next. |
| Refuse ports wherever the agent cannot note strangers' SYNs. | Not built. That includes all kernels before 6.6, where no capability would help, and tunnels are their only path. |
| **Refuse ports where the agent may not filter, unless `single_user` is set.** | Chosen. The job gets an error with both remedies before it can write. |

With `single_user`, only a connection that has closed cleanly passes for the owner's. One that is known to be another user's is still refused, and one that was reset is still a loss. A port for any user needs no check, and opens as before.

`dev` and the lab set the key when they may not filter. All their hosts are one machine, whose users can reach each server with no tunnel.

## Cost

An operator who runs agents without capabilities on such a kernel must grant them, or set the key. The files in `deploy/` grant them already.

## What is left

An agent that may filter, but lacks `CAP_BPF` or Linux 6.6, carries every program of the owner. Another user can still fail a coflow there, by writing to its port and resetting at once. `doctor` says so.

## Tests

`TestAnAgentWithNoCapabilityOpensNoPortThatItCannotCheck` and `TestAnAgentWithNoCapabilityCarriesAProgramThatClosesAtOnce`, in `internal/agent/tunnel`. Both ran only on Linux 7.3.
