# Faults without root, and a stopwatch that can be trusted

2027-01-04

Status: current

## Cutting a network that is only loopback

Partitions must be testable by an ordinary user, and the runs that measure speed must not pay for that. We weighed three ways.

- **Firewall rules or namespaces** are the most real, and need privileges. We use them only to compare with plain TCP.
- **A proxy on every path** needs none, but doubles the wake-ups, which are [what limits the machine](wake-ups.md), and 100
  hosts have 9,900 paths.
- **Wrapping what a node dials.** Every connection is dialled by somebody, so the dialling end alone can hold back either
  direction, or reset it. That is what we do. With no network fault in the list, nodes get no wrapper at all.

A cut holds bytes and never drops them, as TCP would. It differs from a real one in that a close gets through, and the
kernel's keep-alives are still answered, so only runs on separate machines test those time-outs.

Nodes are copies of the calling program, which start the daemons as libraries. So the production commands have no flag that
injects a fault, and a test run with the race detector gets nodes that have it too. What each process should be doing is
worked out afresh from the set of faults in force, so overlapping ones need no special cases. A test checks that each kind
really hurts, since a fault that did nothing would make every other test pass.

Asking the kernel for a free port and then handing it to a child loses it now and then, above all while a killed node is down.
Each cluster instead draws a random block of 127/8 and of ports below the kernel's own range.

## Checking every byte cheaply

A generator of random bytes at both ends would cost more than the agents' own copying. A payload is instead made of pages
cut from one table of noise, at a place hashed from coflow, flow, attempt and page. Sending copies nothing, and checking is a
comparison, under 1% of the profile. A plain repeating pattern would have been as cheap, but blind to a slip of one period.

## Time

Go's timers round up to a millisecond in an idle process, which would add 0.3 to every slowdown. Arrivals, waves and slow
producers share one kernel timer, and the median arrival is 0.1 ms late. That lateness is still counted in the completion
time, and its p99 is one of the signs by which a run says that the machine was the limit.

## A thousand stopwatches

On separate machines, whoever registers a coflow must hand its ticket to up to 1,500 others at once. Connections on demand
would put a handshake on the path of a 3 ms shuffle, and warm ones would be a million. Polling the coordinators would load
what we are measuring. So tickets go in encrypted datagrams, repeated until answered; the hand-over counts towards the
completion time, as it would for a real job.

A ticket comes with the coflow's age and not with a time, so later waves open late by one trip and never early. For the audit,
each host keeps asking host 0 the time, and draws a line through its quickest early and late answers. With eight hosts on one
machine the doubt was 70 to 184 µs, and a host's record of an 11 s run was 13 KB.

## One attempt on a thousand machines

A run of that size is too dear to repeat, so we read the many-machines mode for what would spoil one, and rehearsed it with 300 hosts' processes on one machine.

- **One host that never starts** used to stop them all. Leaving out the coflows that need it would have taken most of the giants, and so the load.
  Its flows are left out instead, and the report says so and fails.
- **Host 0 answered 1,000 calls a second** all through the run, which by the cost of a packet there is a tenth of its core, and it has a part in over 1% of the coflows.
  While coflows arrive it now gets an eighth of that. Clocks are compared before and after, when the hosts are idle and the readings best.
- **The start was converted with the first reading,** which on a cold path can take seconds. Hosts now keep reading until 2 s before it.
- **Runs in a row mixed:** a host that had moved on took the old start from a host 0 that had not. A call now says which start its caller knows.
- **Half of a digest was nanoseconds** that clocks in doubt by a millisecond cannot use. Times are rounded to 0.1 ms, and the doubt grows by as much.

We expected the generator's cost to be in making and checking payload, and in its collector. On 60 hosts no collection fell within a run. Context switches were over
a third of the profile, and Go's monitor thread, which wakes beside every timer, a fifth. So the probe naps for 20 ms where it was 5, and the applications' record
is written once a second. A timer slack of 2 ms on the generator (`/proc/PID/timerslack_ns`, set in its shell) took off another third of the switches in one trial,
and leaves arrivals exact, since they use a kernel timer. We did not build that in, because a process cannot set it for a thread that is already running without privileges.

What remains is measured. Each host notes when a coflow's ticket came and when its last byte did, so the merge can say how much of a completion time was the hand-over.
