package netns

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func (n *Network) racks() int {
	if n.config.RackHosts == 0 {
		return 0
	}
	return (n.config.Hosts-1)/n.config.RackHosts + 1
}

func (n *Network) rackBridge(rack int) string { return fmt.Sprintf("n%dr%d", n.number, rack) }

// bridgeOf names the bridge that a host is plugged into.
func (n *Network) bridgeOf(host int) string {
	if n.config.RackHosts == 0 {
		return n.bridge()
	}
	return n.rackBridge(host / n.config.RackHosts)
}

// buildRack makes a rack's bridge, and joins it to the main one.
func (n *Network) buildRack(rack int) error {
	const links = `link add name %[1]s mtu %[2]d up type bridge
link add name %[1]su mtu %[2]d type veth peer name %[1]sd mtu %[2]d
link set %[1]su master %[1]s up
link set %[1]sd master %[3]s up`
	if err := run(fmt.Sprintf(links, n.rackBridge(rack), n.config.MTU, n.bridge()), "ip", "-batch", "-"); err != nil {
		return err
	}
	return n.SetUplink(rack, n.config.Uplink)
}

// Uplink is the rate that the racks were built with.
func (n *Network) Uplink() coflow.Rate { return n.config.Uplink }

// SetUplink shapes a rack's uplink, both ways. It drops what is queued there, since a packet that is larger than the new
// bucket would block the link for good.
func (n *Network) SetUplink(rack int, rate coflow.Rate) error {
	script := ""
	for _, device := range []string{n.rackBridge(rack) + "u", n.rackBridge(rack) + "d"} {
		script += "qdisc replace dev " + device + " root pfifo\n" + n.switchQueues(device, rate)
	}
	return run(script, "tc", "-batch", "-")
}

// DSCP is as the network was built with.
func (n *Network) DSCP() coflow.DSCP { return n.config.DSCP }
