package spark

import (
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Spark writes an address of IPv6 in brackets and at full length, as the configuration does not.
func TestIPv6(t *testing.T) {
	t.Parallel()
	for i, transport := range []string{"tunnels", "in place"} {
		t.Run(transport, func(t *testing.T) {
			o := cluster.Options{Hosts: 3}
			var inPlace config.InPlace
			if jar != "" {
				o.Network = network(t, o.Hosts)
				addresses := addIPv6(t, o.Network, o.Hosts)
				var err error
				if inPlace, err = cluster.InPlaceOn(o.Network); err != nil {
					testenv.Missing(t, err)
				}
				o.Edit = func(c *config.Cluster) {
					for h, address := range addresses {
						c.Hosts[h].Address = net.JoinHostPort(address, "7403")
					}
					if transport == "in place" {
						c.InPlace = inPlace
					}
				}
			}
			r := start(t, Versions[i], o, nil)
			app := r.submit("six", r.Plugin(tenant))
			r.run(app, smallQuery)
			if c := r.checkTunnelled(app).Counters; (c["inPlaceBytes"] > 0) != (transport == "in place") {
				t.Errorf("the counters are %v", c)
			}
			r.expectEnd(r.lastCoflow(), client.Complete)
		})
	}
}

// addIPv6 returns a new address for each host. The network's bridge gets one too.
func addIPv6(t *testing.T, n *netns.Network, hosts int) (addresses []string) {
	number := n.Hub().As4()[1]
	add := func(address, device string) []string {
		return []string{"ip", "addr", "add", address + "/64", "dev", device, "nodad"}
	}
	commands := [][]string{add(fmt.Sprintf("fd09:%x::1", number), fmt.Sprint("bridge", number))}
	for h := range hosts {
		addresses = append(addresses, fmt.Sprintf("fd09:%x::a%x", number, h))
		commands = append(commands, n.Wrap(h, add(addresses[h], "eth0")...))
	}
	for _, argv := range commands {
		if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			testenv.Missing(t, fmt.Errorf("no IPv6: %w: %s", err, out))
		}
	}
	return addresses
}
