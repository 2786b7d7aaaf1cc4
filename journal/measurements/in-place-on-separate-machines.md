# Connections in place on separate machines

2027-01-08

Status: current

## The question

Asks and credit now travel [as segments that BPF makes](../decisions/in-band.md), with TCP option 253. In every run so far one kernel made them and the same kernel took them.
A veth pair hands the packet over whole, so no checksum was verified, and both ends had one clock.

Do connections in place work between separate kernels, over a network that is not veth? And do they keep the promises through power loss, partitions, loss, duplication and reordering?

Nine small virtual machines can answer that: three coordinators and six hosts. They cannot say whether the tail stays flat up to 1,000 hosts.

## The answer

They work. No byte was wrong, no coflow was falsely complete, and no committed registration was lost. `progress` broke in two ways, of which one is mended.

## The runs

All figures are real, on virtual machines, unless they say otherwise. They took 13.4 core-hours.
Hosts had 4 cores and coordinators 2, with Linux 7.3 and BBR. Packets of 1,500 bytes passed a tun device without checksum offload, and then the provider's tunnel in user space.
The least round trip was 0.5 to 3 ms, and a handshake under load took 7 to 10. The hypervisor withheld up to 48% of the worst machine's time, and processors differ by up to a factor of 2.

The first build was `9624985b`, from `make release-binaries`. The second was `d83b03c7` with the change of `0c9e57ef`. **No run on these machines had `1c7d8276`.**

The clients shared no code with the product, and used the agent's HTTP API. They checked every byte against its flow and offset, and recorded each 20 ms of reads and of the interface's counters.
Datagrams between all hosts, every 20 ms, showed the paths' pauses and the clocks' offsets. In all, 46,419 flows carried 49.8 GB, those of plain TCP included.

### A small shuffle beside giants

Each host ran a giant to all five others. Three times a second, on average, it fetched 20 to 100 KB from each of three hosts, on new connections.
Times run from before the registration to the last byte. Each cell has three runs of 205 or 266 shuffles. Links were capped at 115% of the ports' capacity.

| ports | build | connections | median, ms | p99, ms | Mbps for each host |
| --- | --- | --- | --- | --- | --- |
| 40 Mbps | second | plain TCP | 233; 225; 275 | 843; 1,140; 861 | 36.5; 36.3; 36.0 |
| | | claimed | 100; 84; 110 | 177; 168; 218 | 32.0; 33.0; 31.5 |
| | | unclaimed | 100; 99; 104 | 195; 216; 212 | 33.8; 34.1; 33.4 |
| 100 Mbps | first | plain TCP | 145; 126; 131 | 269; 218; 263 | 92.7; 92.0; 93.1 |
| | | claimed | 119; 106; 91 | 328; 346; 299 | 80.6; 81.7; 84.5 |
| | | unclaimed | 89; 88; 113 | 438; 447; 499 | 86.8; 86.4; 81.8 |
| 100 Mbps | second | claimed | 82; 80; 73 | 173; 153; 126 | 85.8; 85.2; 86.7 |
| | | unclaimed | 88; 71; 72 | 185; 182; 169 | 85.3; 86.5; 87.7 |

The rows of one build ran in turn. The two builds did not, and less time was withheld from the second. Scheduling cost 6 to 13% of the throughput.
A claimed shuffle is mostly trips: at the median a flow took 8 ms to connect, 10 to claim, 12 for its request and 30 for its answer. `complete` came 30 to 60 ms later.

### Faults

Three runs of 150 to 190 s added a tenant's fetches of 16 MB, uploads that close at once, readers that wait 0.7 s before their last byte, and readers that never take it. The faults were:

- loss of 1% and 5%, duplication of 10%, reordering of 10%, and a mixture, on all hosts;
- partitions of three hosts from three, of one host one way, and of all hosts from the coordinators;
- power loss on the leader, on a host, on all coordinators, and on all coordinators with a host. Such a host also lost its BPF maps and shared memory, but its kernel did not boot again;
- an agent killed for 8 s, and the leader's machine destroyed.

| promise | what the record shows |
| --- | --- |
| `exactly_once` | No wrong byte, and no short clean end. No kernel counted a TCP checksum error. |
| `complete_after_ack` | No `complete` came before a last read, in 21,820 flows. All 1,049 coflows whose readers left a byte failed, and no ending changed. |
| `registration_durable` | All 3,666 committed registrations were listed afterwards, each once. Two provisional tickets vanished with their host, which had been cut off and then lost its power. |
| `service_rollback` | No count fell, or exceeded what was written. After an outage the first count lacked at most 0.07 s of what was read before it. When only the leader was lost, each client had an answer within 1.3 s. |
| `port_capacity` | By the agents' own metric, grants reached 103.9%. Interfaces sent up to 111% in 100 ms with headers and ACKs, and 120% while TCP repeated segments. |
| `floor` | Hosts granted at most 49% of a port in 0.25 s, and the fastest flow had 13% over 0.4 s. Windows of 100 ms were not checked. |
| `progress` | **Broken,** as below. Power loss and the loss of coordinators stalled nothing for over 0.6 s. Under loss, stalls of 2 to 3 s are excused. Most followed a lost SYN. |
| `tenant_share` | The giants' tenant had at least 24% of every port in every 60 s, and was due at most 10%. The other tenants' entitlements were not computed. |
| `no_silent_drop` | Every request was answered or failed visibly. Nothing was overloaded, so this is little evidence. |

## What one machine had hidden

**A claim can overtake the handshake.** In the first build the tail was worse than plain TCP's. One claim in a hundred took about 200 ms, and one unclaimed request in twenty took 130.
The agents' link and the connection do not share a queue, so the offer reached the server's host before the handshake's last ACK. It was refused, and repeated only after 100 ms.
`0c9e57ef` waits for half of the claim's age instead. The p99 of a claim fell from 188 ms to 41, and that of an unclaimed request from 138 to 64.

An unclaimed connection had meanwhile fallen to the floor, where its host shuts its receive window. A capture showed that nothing opens it again when signals begin to pass, so the server waited 0.3 s for its own probe.
That was T331, [since mended](../bugs/in-place/a-late-agent-made-itself-later.md).

**An ask was relayed with no key.** One unclaimed connection, opened under 5% loss, sent nothing for 48 s. For 8 s of those no fault was in force.
The first checker missed most of it, because it excused a whole stall that ran into a partition.

We suspected the change just made. But in namespaces, with 5% loss and 3,896 fetches, both builds had a fetch of 26 s.
A program that claims nothing writes before the far agent has told its key. Its core relayed the ask at once, the far kernel ignored that as forged, and the core never repeats what it has relayed.
So all depended on the kernel's one signal. `1c7d8276` forgets what was relayed whenever the key changes.
The longest fetch, emulated, then took 4.5, 2.8 and 4.2 s. The last of those ran beside the second build, which took 15.1.

**Some connections resume late (T330, [since mended](../bugs/in-place/a-cut-was-taken-for-a-round-trip.md)).** Of 87 flows that were moving when a partition of 10 s began, 80 resumed within 0.25 s of its end, two after 0.9 s, and five after 2.7 to 2.8 s.
Three of those five were all that their coflows had left, which breaks `progress` even with its second of grace. They stood still for 12.7 s, which is about six doublings of a timer of 200 ms.
So we guess that TCP's back-off was not undone for them, and that a longer partition would delay them more. We have no capture of it.

After one power loss, five servers' agents each reported an escape for a connection whose client had died with its host.

## The upgrade, and `HandOver`

In namespaces, 0.2.0 (`e726fda`) ran 205 jobs and was upgraded to `ac78e848` by the changelog's steps. All 206 coflows were listed unchanged, and an old ticket worked.
The new agents replaced the pinned programs by themselves, and 191 more jobs completed, 66 of them in place. The way back, by a restore, worked too.

Reading `HandOver` found no way for a host to touch a coflow whose ticket it has not signed. The leader's endorsement of a quota's key fixes the tenant, the home and the range of IDs.
Within those, the leader cannot tell whether a tenant asked. It also takes the token's hash on the agent's word, so a revocation does not keep a dishonest home from sealing coflows that it has already registered.
Root on a host is trusted, and could complete those early anyway.
