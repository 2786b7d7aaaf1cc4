package config

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// LinkCapacity is the payload that the link with this machine's address can carry, going by the speed that Linux reports.
func LinkCapacity(ctx context.Context, address string) (Rate, error) {
	link, err := LinkOf(ctx, address)
	if err != nil {
		return 0, err
	}
	return capacityOf(link, "/sys/class/net")
}

// LinkOf finds the network interface that has this machine's address.
func LinkOf(ctx context.Context, address string) (none net.Interface, _ error) {
	machine, _, _ := net.SplitHostPort(address)
	ips, err := net.DefaultResolver.LookupIP(ctx, "ip", machine)
	if err != nil {
		return none, err
	}
	links, err := net.Interfaces()
	if err != nil {
		return none, err
	}
	isWanted := func(a net.Addr) bool {
		own, isIP := a.(*net.IPNet)
		return isIP && slices.ContainsFunc(ips, own.IP.Equal)
	}
	for _, link := range links {
		if addresses, _ := link.Addrs(); slices.ContainsFunc(addresses, isWanted) {
			return link, nil
		}
	}
	return none, fmt.Errorf("no link of this machine has the address %s", machine)
}

func capacityOf(link net.Interface, sysfs string) (Rate, error) {
	const (
		ethernet = 42 // bytes of each packet outside the MTU: preamble, header, VLAN tag, checksum and gap
		tcp      = 72 // inside it: IPv6, and TCP with timestamps
		// The rest covers acknowledgements for the other direction, and the agents' own headers and messages.
		usable = 0.98
	)
	text, _ := os.ReadFile(filepath.Join(sysfs, link.Name, "speed")) // A virtual link has no speed, or -1.
	mbps, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	if mbps <= 0 || link.MTU <= tcp {
		return 0, fmt.Errorf("link %s does not report its speed", link.Name)
	}
	return Mbps(float64(int(float64(mbps) * usable * float64(link.MTU-tcp) / float64(link.MTU+ethernet)))), nil
}
