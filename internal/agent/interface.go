package agent

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// aliasPeriod lies between two looks at the host's addresses.
const aliasPeriod = 2 * time.Second

// aliases are the addresses of the interfaces that are scheduled in place, apart from the agent's own.
func (a *Agent) aliases() string {
	var found []netip.Addr
	own, _ := netip.ParseAddrPort(a.node.Self.Address) // If that has a name, its address counts as an alias too.
	for _, name := range a.node.InPlace.Interfaces {
		link, _ := net.InterfaceByName(name)
		addresses, _ := link.Addrs() // One that is missing has none.
		for _, address := range addresses {
			if p, err := netip.ParsePrefix(address.String()); err == nil && p.Addr().IsGlobalUnicast() && p.Addr() != own.Addr() {
				found = append(found, p.Addr())
			}
		}
	}
	return machine.JoinAliases(found)
}

func (a *Agent) followAliases() {
	for len(a.node.InPlace.Interfaces) > 0 && a.pause(aliasPeriod) {
		a.control.SetAliases(a.aliases())
	}
}

// sampleInterface tells the core how many bytes the host's network interface has carried, until the agent stops.
func (a *Agent) sampleInterface() {
	link, err := config.LinkOf(a.ctx, a.node.Self.Address)
	if err != nil || link.Flags&net.FlagLoopback != 0 { // Loopback is no port, and carries all the machine's local traffic.
		return
	}
	for a.pause(host.LinkSamplePeriod) {
		table, _ := os.ReadFile("/proc/self/net/dev")
		counters, ok := interfaceCounters(string(table), link.Name)
		if !ok {
			a.log.Warn("cannot read the interface's counters, so flows will yield too much to traffic that is not scheduled", "interface", link.Name)
			return
		}
		a.lock()
		a.core.LinkCarried(a.now, counters)
		a.stepAndUnlock()
	}
}

// interfaceCounters finds an interface's byte counters, by side, in the text of /proc/net/dev.
func interfaceCounters(table, name string) (counters [2]coflow.Bytes, ok bool) {
	for line := range strings.Lines(table) {
		label, rest, _ := strings.Cut(line, ":")
		if columns := strings.Fields(rest); strings.TrimSpace(label) == name && len(columns) > 8 {
			_, err := fmt.Sscan(columns[0]+" "+columns[8], &counters[coflow.Ingress], &counters[coflow.Egress])
			return counters, err == nil
		}
	}
	return counters, false
}
