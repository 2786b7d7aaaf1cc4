# Linux 6.6 refused the programs (W4)

2027-01-09

**How it showed.** On 6.6.167 an agent started, logged the verifier's refusal, and scheduled nothing in place. The README promised 6.6. Every test had run on 6.18 or 7.3.

**Causes.** There were two, and the first hid the second.

1. `pay_floor` checked its `stage` against the array's bound after the compiler had put it on the stack. Older verifiers forget a bound that is learnt of a register whose copy was spilled before. Linux 6.1 says: `math between map_value pointer and register with unbounded min value`.
2. `on_ingress` and `sum_bytes` took 544 bytes of stack together, where 512 are allowed. Older kernels round each frame up to 32 bytes.

**Fix.** The bound is checked first, behind a barrier. A checksum is summed 192 bytes at a time, and not 256.

**The guard.** Any edit can undo this, and only an old verifier can tell.

| option | verdict |
| --- | --- |
| Boot 6.6 itself in CI | Debian 12 has no package of it. `test/kernels/run` takes any kernel's package, for whoever has one. |
| Boot Debian's 6.1, and load the programs without attaching them | **Chosen.** Its verifier has both old rules, and it refused the programs before the fix. It cannot check the netfilter program, which 6.1 lacks, and which the agent does without. |
| Boot Debian's 6.12, and pace a connection | **Chosen too.** It passed the verifier before the fix, so alone it would have proved nothing. |

Both machines are emulated with no KVM, and take 6 s and 25 s.

**A wrong step.** The first machine ran the lab's commands through BusyBox's shell, which prefers its own `tc` to the real one on the path. It now has the system's `sh`.
