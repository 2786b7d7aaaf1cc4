# Auditing connections in place again, and on busy cores

2027-01-08

Status: current

All runs are emulated, with `AUDIT_IN_PLACE=1` on seven cores of a machine whose others were in use.

## Ordinary runs

| seed | commit | verdict |
| --- | --- | --- |
| 880, 881 | `974da5bf` | passed |
| 882 | `748d6a7a` | **Failed.** A test with 24 more agents shared its cores, so applications waited for one for 10% of the run. 19 coflows stood still for up to 1.12 s. A paused application died of `SIGHUP`, probably because the shell that had started the run ended. |
| 886 | `deaa051b` | passed |
| 889 | `1aa0e418` | passed |
| all stories | `2fb64af1` | 35 of 36 passed. **`manners` failed:** a host with no leader opened a tunnel with a ticket that names no entrance, which `31ec027d` refuses on purpose. The story now uses the ticket of that host's own registration. |
| 890 | `6878ebc0` | passed |
| 891 | `f18d60f0` | passed |

These came later. Every run is listed, and those marked *plain* had no connections in place.

| seed | commit | verdict |
| --- | --- | --- |
| 893, plain | `a8b12b5c` | passed |
| all 29 stories, plain | `a8b12b5c` | passed |
| 894, plain; 895 | `6a638fb3` | passed |
| all 36 stories | `19a3566e` | passed |
| 901, 903, 905, 907, 909; 902 and 906, plain | `abd320c1` | passed |
| 911; 904, 908 and 910, plain | `dd8be58d` | passed |
| 913, 915 | `c27a6e29` | passed |

## On busy cores the audit passes only if there are enough of them (T343)

**On 15 cores, each with a spinning process, seed 892 passed** at `ddacd463`. Applications waited for a core for 3.1% of the run, no coflow stood still for over 0.43 s, and no count was over 0.51 s behind. That is one run. The rest of this section is of seven cores.

`AUDIT_BUSY_CORES=1` adds a spinning process on each core, and gives the agents `--real-time`. No run had a wrong byte, a false `complete` or a lost registration, or broke `floor`, `tenant_share` or `no_silent_drop`.

| seed | nice values that are not 0 | applications waited for a core | longest standstill, s | checks that failed |
| --- | --- | --- | --- | --- |
| 883, before `5bdb3075` | | 30% | 2.82 | `exactly_once`, `complete_after_ack`, `service_rollback`, `port_capacity`, `progress`, `availability` |
| 884 | | 24% | 0.60 | `service_rollback` |
| 885, for 40 s | | 35% | 1.54 | `service_rollback`, `port_capacity`, `progress` |
| 885 | coordinators -10 | 31% | 0.54 | `port_capacity`, `availability` |
| 887 | spinning processes 10 | 26% | 0.51 | `availability` |
| 888 | spinning processes 10 | 33% | 1.12 | `service_rollback`, `progress` |

The nice values were tried after the first failures, in order to find who was starved.

- **An agent took its priority only once it had started,** and a restart took 2.5 s. That explains the refused connections and unverified coflows of 883. `5bdb3075` takes it first, and neither check failed again.
- **`port_capacity` was the check's own error,** at least where that was measured. It allows for a reader's stalls by a probe on another thread, which can miss them. It said 249% in a run in which the links' counters never passed 104.9% in 100 ms, with headers.
- **`availability` seems to be the driver's.** In 885 its calls took 1.5 to 2.5 s on average, and it gives each member 1 s to say that it is well. No member logged a problem meanwhile.
- **`service_rollback` is real.** Starved coordinators changed their leader with no fault, and showed counts up to 2.2 s old. They have no real-time class.
- **`progress`:** each violation that was printed was a stream's, whose reader had waited for a core for 0.4 s or more of it. The promise excuses only single stalls of over 100 ms.

Seven cores are too few for this. In a sample of 888 the cluster and the audit took 97% of them, and the spinning processes 3%. So these runs show an overloaded machine, and not one that is merely full.

## Torture in place

These are simulated at `a8b12b5c`, at full scale. No promise broke, but `torture` failed four of the 60 seeds.

| seeds | transports | passed | the others |
| --- | --- | --- | --- |
| 11 to 30 | in place | 18 | In 14 and 19, eight jobs gave up after their fourth coflow. Each of those ended, failed or unverified, while hosts rebooted or agents restarted. |
| 990000 on | in place | 19 | 990013 lasts 25 simulated hours, and is void for `registration_durable`. |
| 2400000 on, with racks | in place and streams | 19 | 2400007 lasts 18, and is void in the same way. |

Seed 4 with both transports fails as 14 and 19 do. Why those two runs are void was not traced.

## Other results

- T152 and T155 are closed. Their tests' tenants got 234% and 107% of their due.
- `TestNoConnectionStallsAcrossFailovers/bbr` failed once, with a stall of 1.33 s, while other tests' clusters shared its cores. It was not traced (T310). The same load then ran for 585 s in all, in 69 clusters that printed each stall's lanes. Their longest wait was 0.80 s.
