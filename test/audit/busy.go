//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// occupyCores ties a process that spins to each of this one's cores. They die with the run. Stories that run side by side
// share them.
func occupyCores() {
	const occupied = "AUDIT_CORES_ARE_OCCUPIED"
	if os.Getenv(occupied) != "" {
		return
	}
	check(os.Setenv(occupied, "1"))
	run("", "chrt", "--rr", "1", "true") // An agent that is refused its priority would go on without it.
	var cores unix.CPUSet
	check(unix.SchedGetaffinity(0, &cores))
	for core, left := 0, cores.Count(); left > 0; core++ {
		if cores.IsSet(core) {
			left--
			check(exec.Command("taskset", "-c", fmt.Sprint(core), "nice", "-n", setting("SPINNER_NICE", "0"), "sh", "-c", "while :; do :; done").Start())
		}
	}
}
