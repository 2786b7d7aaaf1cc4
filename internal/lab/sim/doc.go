// Package sim runs the production cores in virtual time: a host.Host for every host, a plan.Planner for every leader's
// term, the registry, and each coordinator's Raft. Every frame, credit, report and lease is an event. The wire, TCP's
// connections, the disks and the jobs are models. One seed gives one result, on any number of threads.
//
// A run is a set of nodes that send each other events (engine.go, event.go).
//
//   - Each host is a machine, which is the shell of a host.Host. It models the links (machine.go, paths.go, outside.go),
//     the applications (apps.go, appmodel.go, tasks.go), and the agent's deaths and restarts (outage.go, disk.go, catchup.go).
//   - Flows in place also need TCP (tcp.go), the kernel's programs (kernel.go, signals.go), and the agent's claims
//     (claims.go, tenure.go). journal/measurements/in-place-in-the-simulator.md says what that model leaves out.
//   - One more node, the control, holds the coordinators (coordinators.go, members.go, handover.go) and the jobs that
//     call them (jobs.go, driver.go, seals.go, delayed_requests.go).
//   - The fabric holds the ports of racks (fabric.go).
//
// faults.go injects faults into all kinds of node, and random.go draws whole runs from a seed. Package audit judges
// every run.
//
// The reasons are in journal/decisions/the-simulator.md and journal/decisions/honest-baselines.md.
package sim
