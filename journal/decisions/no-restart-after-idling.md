# TCP's window does not restart after a pause

2027-01-10. Status: current.

## The problem

Linux halves a congestion window for each time-out that a connection has stood still, down to ten segments. A pooled connection stands still between shuffles, and a starved one while it waits for its turn.
Such a connection leaves its grants unused for up to five round trips, while both ports keep room for them.

On `crowded` with 4 hosts, we added up what the lanes of small coflows waited for. They held grants that TCP had not used for 11.7 s of 58. Without the restart that was 8.1 s of 57.

## Options

| | for | against |
| --- | --- | --- |
| **`tcp_slow_start_after_idle=0`, set by the agent** | one write for each namespace | It holds for unscheduled connections too. The agent's sandbox needs a writable path. |
| a congestion control in BPF, chosen for each claimed socket | touches nothing else | It is registered for the whole machine, and replaces the program's own choice. Setting it takes a walk over all sockets, or a cgroup hook. Not built. |
| `TCP_BPF_IW` | for one socket | Linux refuses it once the socket has sent data. |
| `initcwnd` on the routes | also helps new connections | The routes are other tools', and change. Not built. |
| a line in the manual, and a check in `doctor` | no privilege | Nobody would have it by default. |

## Measured

`crowded` on 16 hosts of 1 Gbps and a quiet machine of 32 cores, with seeds 7201; 7202; 7203, one run each. No promise broke.

| | small p50 | small p99 | mean CCT, ms | cores of an agent |
| --- | --- | --- | --- | --- |
| before | 6.0; 5.0; 5.3 | 22.9; 16.6; 19.1 | 414; 336; 339 | 0.51; 0.45; 0.46 |
| no restart | 5.2; 4.7; 4.9 | 19.1; 14.8; 17.8 | 393; 324; 328 | 0.48; 0.44; 0.45 |

The first run of the first row lost 2 to 3.5% of its time to the hypervisor. The bed's shortest time-out is 5 ms. With Linux's 200 ms, fewer pauses restart a window, so the gain is smaller. That was not measured.

**Wrong guess.** On 4 hosts and five shared cores the gain was lost in the noise, and we nearly dropped the change.

**Not run:** the new path under systemd, and the new mount on Kubernetes. If the agent cannot write the setting, it warns and carries on.
