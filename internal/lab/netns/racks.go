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
		script += "qdisc replace dev " + device + " root pfifo\n" + n.uplinkQueues(device, rate)
	}
	return run(script, "tc", "-batch", "-")
}

// DSCP is as the network was built with.
func (n *Network) DSCP() coflow.DSCP { return n.config.DSCP }

// uplinkQueues returns the commands for tc that shape one of a rack's ports. With a queue for each mark, each is sure of a
// tenth of the rate, and the rest goes by priority.
func (n *Network) uplinkQueues(device string, rate coflow.Rate) string {
	if n.config.DSCP.IsZero() {
		return "qdisc replace dev " + device + " " + n.bucket(rate) + "\n"
	}
	const (
		root = `qdisc replace dev %[1]s root handle 1: htb default 10
class add dev %[1]s parent 1: classid 1:1 htb rate %.0[2]fbit burst %[3]d cburst %[3]d quantum 65536
`
		queue = `class add dev %[1]s parent 1:1 classid 1:1%[4]d htb prio %[4]d rate %.0[5]fbit ceil %.0[2]fbit cburst %[3]d quantum 65536
qdisc add dev %[1]s parent 1:1%[4]d bfifo limit %[6]d
`
		filter = "filter add dev %s parent 1: protocol ip u32 match ip dsfield %#x 0xfc flowid 1:1%d\n"
	)
	burst := n.burst(rate)
	script := fmt.Appendf(nil, root, device, rate*8, burst)
	for tier := range 1 + len(n.config.DSCP) {
		script = fmt.Appendf(script, queue, device, rate*8, burst, tier, rate*8/10, burst+rate.Over(n.config.Queue))
		if tier > 0 {
			script = fmt.Appendf(script, filter, device, n.config.DSCP[tier-1]<<2, tier)
		}
	}
	return string(script)
}
