//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// setClock puts a node's wall clock ahead of the machine's, if the binary was built by test/clocks/build.
func (n *node) setClock(ahead time.Duration) {
	f := must(os.OpenFile(n.clock, os.O_WRONLY|os.O_CREATE, 0o600))
	check(binary.Write(f, binary.NativeEndian, int64(ahead/time.Second)))
	check(f.Close())
}

// onClocks sets wall clocks wrong, by anything from a second to the plan's limit. That excuses nothing.
func (n *nemesis) onClocks() deck {
	if n.Plan.Clocks == 0 {
		return nil
	}
	set := func(ahead time.Duration, nodes ...*node) {
		defer n.begin(fault{}, "set the clocks of %v to %v from the right time", ips(nodes...), ahead)()
		for _, m := range nodes {
			m.setClock(ahead)
		}
	}
	one := func(nodes []*node) []*node { return []*node{nodes[n.r.IntN(len(nodes))]} }
	all := slices.Concat(n.coords, n.agents)
	d := deck{"clocks: all right": func() { set(0, all...) }}
	for whose, pick := range map[string]func() []*node{
		"an agent":         func() []*node { return one(n.agents) },
		"a coordinator":    func() []*node { return one(n.coords) },
		"all coordinators": func() []*node { return n.coords },
		"all":              func() []*node { return all },
		"the leader": func() []*node {
			if leader := n.well(2 * sec); leader != nil {
				return []*node{leader}
			}
			return nil
		},
	} {
		for way, sign := range map[string]time.Duration{"ahead": 1, "behind": -1} {
			d["clocks: "+whose+" "+way] = func() {
				seconds := math.Pow(n.Plan.Clocks.Seconds(), math.Sqrt(n.r.Float64()))
				set(sign*time.Duration(seconds)*time.Second, pick()...)
			}
		}
	}
	return d
}

// onOldDisks brings agents back with an empty disk, or with any copy of it since the run began.
func (n *nemesis) onOldDisks() deck {
	copies := make([][]func(), len(n.agents))
	keep := func(h int) {
		to := fmt.Sprint(n.state, "/old-", hostName(h), "-", len(copies[h]))
		copies[h] = append(copies[h], n.agents[h].copyDisk(to))
	}
	for h := range n.agents {
		keep(h)
	}
	d := deck{}
	for _, age := range []string{"empty", "first", "earlier"} {
		spoil := func(hosts []int) {
			for _, h := range hosts {
				restore := copies[h][0]
				if age == "earlier" {
					restore = copies[h][n.r.IntN(len(copies[h]))]
				}
				keep(h) // A later card may bring back the disk that is lost now.
				check(os.RemoveAll(n.agents[h].dir + "/data"))
				if age != "empty" {
					restore()
				}
			}
		}
		for count := 1; count <= 2; count++ {
			d[fmt.Sprintf("disks: kill %d, %s", count, age)] = func() {
				hosts := n.busyHosts()[:count]
				defer n.begin(fault{Agents: hosts, Unsure: hosts, Wiped: hosts}, "kill agents %v, to come back with %s disks", hosts, age)()
				for _, h := range hosts {
					kill(n.agents[h])
				}
				spoil(hosts)
				n.hold(0, sec)
				for _, h := range hosts {
					n.start(n.agents[h])
				}
			}
		}
		d["disks: reboot, "+age] = func() {
			hosts := n.busyHosts()[:1]
			defer n.begin(fault{Agents: hosts, Unsure: hosts, Wiped: hosts, Workers: workersOf(hosts)}, "reboot %v with all programs, and %s disks", hosts, age)()
			n.reboot(hosts, n.r.IntN(2) == 0, func() { spoil(hosts) })
		}
	}
	return d
}
