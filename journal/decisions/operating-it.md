# Testing what operators and attackers do

2027-01-04, with additions on 2027-01-05

Status: current

Documents go stale, and a defence that nobody attacks is a guess. So package `drill` does both to a cluster of real
processes, under the race detector. All figures here are emulated: three or four hosts at 20 Mbps on a shared 32-core machine.

## Running the guide

We considered three ways to keep docs/operations.md true. Checking only that its commands and flags exist is cheap, and we
do that for every document, manifest and error message; but it cannot tell whether the steps work in that order. A script
beside the guide tests the script. Containers would be the most faithful, and there was no engine to run them, nor is there
on every machine that runs `make test`.

So the test joins the guide's own `sh` blocks and gives them to bash, with shell functions standing in for `ssh`, `scp` and
`systemctl`. It takes 17 s, and goes through installing, steering, joining, draining, a rolling upgrade and a rotation of
the authority. Its first run found a real bug, in a place that we had not thought of as the guide's: `member lead` followed
at once by a status call made the client retry, and the retry wrote to a map of headers that the abandoned attempt was
still reading. In production that is a crash of the job's process, during a failover.

## Refused, and logged

Every attack was refused from the first run. Reading the code against the list, and then running it, showed that the
logging and the bounds were another matter:

- an agent did not log a forged ticket at all, and its port for peers had no bound on connections that had not yet shaken hands;
- the API logged neither an oversized nor a slow request, since both fail inside libraries before our code is called;
- an agent warned once that a coordinator was down, and then kept quiet about an impostor who answered at its address;
- two ports had each grown a limiter of their own, both with one budget for all refusals, so a flood of bad handshakes
  would have hidden a stolen token.

There is now one `door` package for all ports, with a budget for each kind of refusal. When a port is full the oldest
stranger goes, not the newest, or 1,024 silent connections would lock everyone out.

One of our own tests passed for the wrong reason: its 2 MB body was built with a width that `fmt` rejects, so the API
refused a short, malformed request. Only the demand for the matching log line exposed it.

## Does steering reach running coflows?

Two greedy flows meet at one port, both in the lowest queue, so the later one has only its share of the slice. Measured
for 2 s, from 1 s after each command (`go test -v -run Steering ./test/e2e`, one run):

| command | the later flow is owed | it got |
| --- | --- | --- |
| `settings --slice 0.1` | 5% | 5.6% |
| `settings --slice 0.4` | 20% | 23.3% |
| its tenant's weight to 19 against 1 | 38% | 45.3% |
| the other's to 171 | 4% | 4.3% |
| `settings --policy fair` | half | 50.0% |
| `host set --capacity 5Mbps` | a port of 5 Mbps | 5.0 Mbps in all |

The drain's test found that `drain --wait` waited for every active coflow that had ever touched the host, and not for those
with unfinished flows there. One long job would have held a drain for hours.

## A rolling restart

Three coordinators and then four agents are killed and restarted, 2 s apart, under 142 small shuffles and a long flow on
every port. In the first run all 148 MB were verified and no promise broke. The longest registration took 579 ms, and the
longest stall 306 ms. The small shuffles' p99 slowdown was 129 against a median of 4.3: an upgrade is safe, and not free.

## Is it shaped?

`doctor` wants to show that limits are enforced, from one host, with no helper on another. It sends a flow to its own host.
Loopback has no speed of its own, so a flow that arrives at the host's capacity was held there by the gates: it measured
99% of 20 Mbps, and 99% of 10 Gbps. A flow far below proves nothing, and is reported as a warning and not as a pass. The clock starts before the
flow opens, so no buffer can make it look too fast. The other checks took 0.9 s on 2,000 agents in eight processes, with a
handshake to each.

## Going around the agents

With deploy/nftables.conf between two network namespaces (a numeric user in place of the name), `iperf3` offering 2 Gbps
got 2.00 Gbps as the agent's user, and 98 Mbps as another, under a cap of 12 MiB a second.
