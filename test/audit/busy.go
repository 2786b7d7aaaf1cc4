//go:build linux

package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

const occupied = "AUDIT_CORES_ARE_OCCUPIED"

// occupyCores ties a process that spins to each of this one's cores. They die with the run. Stories that run side by side
// share them.
func occupyCores() {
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

// wellLeaderByProxy has a fresh process ask. On busy cores the driver's own goroutines can take longer than a member is given.
func (c *cluster) wellLeaderByProxy() int {
	args := []string{"well", c.dir, c.tokens["small"]}
	for _, n := range c.coords {
		args = append(args, n.ip)
	}
	return must(strconv.Atoi(string(must(exec.Command(must(os.Executable()), args...).Output()))))
}

func wellMain(dir, token string, members []string) {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(must(os.ReadFile(dir + "/ca.pem")))
	c := &cluster{tokens: map[string]string{"small": token}}
	c.https = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pool}}}
	for _, ip := range members {
		c.coords = append(c.coords, &node{ip: ip})
	}
	fmt.Print(c.wellLeader())
}
