package netns

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// tcpCommands returns the commands for ip that tune a host's TCP.
func (n *Network) tcpCommands() (script string) {
	c, options := n.config, ""
	if c.Congestion != "" {
		options += " congctl " + c.Congestion
	}
	if c.LeastRTO > 0 {
		options += fmt.Sprintf(" rto_min %dms", c.LeastRTO.Milliseconds())
	}
	if options != "" {
		script += fmt.Sprintf("\nroute change 10.%d.0.0/16 dev %s%s", n.number, Interface, options)
	}
	if c.Packet > 0 {
		const most = 1<<16 - 1
		script += fmt.Sprintf("\nlink set %s gso_max_segs %d", Interface, min(max(1, int(c.Rate.Over(c.Packet))/c.MTU), most))
	}
	return script
}

// TCPCounts sums the kernel's counters of some names, such as RetransSegs, over all hosts.
func (n *Network) TCPCounts(names ...string) (counts map[string]int64, err error) {
	counts = map[string]int64{}
	read := func(file string) error {
		text, err := os.ReadFile("/proc/thread-self/net/" + file)
		for pair := range slices.Chunk(strings.Split(strings.TrimSpace(string(text)), "\n"), 2) { // A line of names precedes each of numbers.
			values := strings.Fields(pair[len(pair)-1])
			for i, name := range strings.Fields(pair[0]) {
				if slices.Contains(names, name) && strings.HasPrefix(values[0], "Tcp") {
					count, _ := strconv.ParseInt(values[i], 10, 64) // The kernel writes numbers.
					counts[name] += count
				}
			}
		}
		return err
	}
	for host := range n.hosts {
		err = errors.Join(err, n.On(host, func() error { return errors.Join(read("snmp"), read("netstat")) }))
	}
	return counts, err
}
