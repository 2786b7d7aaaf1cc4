# The host's parts form a stack, and none points back

2027-01-08

Status: current

`host.Host` had about 340 methods in 45 files. Eleven embedded structs grouped its fields, but any method could change any of them.
It now hands time, messages and leases to parts that hold only the parts below them. `doc.go` in `sched/host` lists them.
