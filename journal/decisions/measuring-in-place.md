# Measuring the path that programs use

2027-01-08

Status: current, except that [each host now has a process](a-process-for-each-host.md)

## The problem

Every figure of the main job came from Go streams on idle cores. Users bring their own TCP connections, and their executors keep every core busy. `bench run` could carry a workload in place only on many machines, and there
it fell back to streams for any coflow with over 64 flows or a retry. Its audit judged `port_capacity` by grants, which say little of a path on which TCP chooses when to send.

## The choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which connections? | The pool of `--plain-tcp`, in the same code: warm, one flow at a time, claimed before it and released after its last write. The two runs then differ only in the scheduler. | A new connection for each flow. It would charge handshakes and slow starts to the scheduler, and Spark pools too. |
| A retry | It goes on under the first attempt's claim. | A new claim, which the seal may refuse by then. |
| The seal | It goes out once the last flow is claimed, and the agents' word completes the coflow. | Passing on the receivers' word, which leaves `complete_after_ack` nothing to check. |
| When has a reader taken a byte? | It peeks, checks and records, and only then removes the bytes. | A buffered read, after which a rightful acknowledgement could precede the record. |
| What did TCP send? | Each busy socket's highest byte sent, read every 10 ms and summed by source and by destination. | The links' counters: behind a shaper at the port's rate they can never show 105%. `tcpi_bytes_sent`, which counts each try of a segment that a hook drops. A counting BPF program, which would share the hook that is being measured. |
| Busy cores | One spinning process of ordinary priority for each core (`--busy-cores`). The load generator competes with them, as executors' own threads do. | A priority for the whole benchmark, which no deployment gives to its jobs. |

Each window is timed from outside both of its readings, so the check errs low, by about the time that one port's sockets take to read. It counts new bytes only. A test runs three times a port's capacity in observe mode, and wants the verdict to be broken.

`bench link` measures one pair in the same spirit: 2,000 hosts are listed, the server uses `sendfile`, and connections fetch or idle as well as stream. Send buffers are capped at 2 MB in its own namespaces, since thousands of
full ones put the whole machine's TCP under memory pressure.

## Limits

Faults after which jobs must run tasks again, such as a reboot, are refused in place. The load generator holds both ends of every connection, so its limit on open files bounds the flows that are open at once.
