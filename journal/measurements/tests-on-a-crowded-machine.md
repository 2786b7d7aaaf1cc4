# What the tests found on a crowded machine

2027-01-04, with additions on 2027-01-05

A test that failed about once in twenty runs under load turned out to show a real defect. So we ran every package that uses
sockets, processes or clocks over and over, with the race detector, 12 to about 30 at a time on 16 cores of a shared machine.
At 12 the cores were about 70% busy. At the most the load average passed 150. Four of the seven causes were in the system.

## In the system

- **An idle coordinator signed with the last authority.** A node reads its credentials when it needs them, at most once a second.
  While one caller read, the others went on with what was in memory, which after an idle spell could be of any age. An agent that
  renewed just then missed a rotation's step until it next asked. The operations guide hung in 3 of 60 runs, and in none of 60 once callers waited.
- **A review that outlasts its period left time for nothing else.** A host looks at every flow each 100 ms, counted from the start of
  the last look. With 16,000 flows, the race detector and a third of a core, every step was a review and moved one frame. The test took
  185 to 189 s, and timed out in one run of four. With 50 ms of other work after each review it takes 35 to 45 s.
- **A writer was told that a delivered flow had failed.** Its agent died with the receiver's last word, the coflow completed, and the
  new agent refused the flow as too late. That showed in 7 of 30 rolling restarts, and in none of 35 since. The agent cannot just
  answer yes, as another attempt may have been the one delivered, so it asks the receiver. Hosts remember an ended coflow for 5 s:
  a writer that comes back later than that is still told only that the coflow is complete.
- **`member add` refused a running member** that had missed one call of 0.5 s. It now asks for 3 s.

## In the tests

- The steering drill took the slice for a part of the traffic. It is a part of the capacity: bob had the same 4.4 Mbps whether
  the port carried 19 Mbps or 13. Side by side, the old test failed 15 of 40 runs and the new one none.
- A drill dropped its last reference to a connection. When the garbage collector closed it the flow aborted, and the test waited for ever.
- A test called a follower that had meanwhile been elected, and found that nothing was forwarded.

## What remains

At a load average of 120 and more, the rolling restart and the demo can break `progress`, and the tests of the doctor and the dashboard
can fail to see a busy port. Those hosts are [too slow](guarantees-and-their-evidence.md#hosts-that-are-too-slow). We guessed that the brake made
it worse, since it slows a host whose trouble is other programs. It did not: without it 2 of 15 rolling restarts failed, and beside them
none of 15 with it.

Two copies of the operations guide, or of the tunnels' tests, can draw the same loopback addresses and collide. One copy cannot.
