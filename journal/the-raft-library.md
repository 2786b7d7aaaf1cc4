# Changing the Raft library

*2027-01-05*

To get a fast commit, a fast failover and a guard out of hashicorp/raft, we forged a vote, planted a false entry, lowered a timeout by a nanosecond, and
replaced its leadership transfer and its read check. Any upgrade could have broken one of these, and its timers and goroutines kept it out of the simulator.
go.etcd.io/raft is a state machine with no clock, disk or network. `replica/consensus` now wraps it as a pure core, and `replica` is the shell.
