package config

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/machine"
)

// Overrides are one node's flags and environment. Whatever is not empty wins over the file.
type Overrides struct {
	File    string
	Paths   Paths
	Metrics string
	Exposed bool // listeners that ask for no credentials may bind beyond loopback

	ListenAPI, ListenRaft, ListenAgents string // a coordinator's
	Listen, Capacity                    string // an agent's
}

// A Node is all that a daemon needs to start.
type Node[Self Coordinator | Host] struct {
	*Cluster
	Self    Self // its own entry, with the overrides applied and the addresses to bind filled in
	Trust   *trust.Node
	Exposed bool
	File    string // from which Cluster was read

	lastSaved atomic.Value // the *Cluster that Saved last returned
}

// LoadCoordinator prepares the coordinator that the credentials name.
func LoadCoordinator(o Overrides) (*Node[Coordinator], error) {
	n, err := loadNode[Coordinator](o, trust.Coordinator)
	if err != nil {
		return nil, err
	}
	name := n.Trust.Identity().Name
	i := slices.IndexFunc(n.Coordinators, func(c Coordinator) bool { return c.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("%s has no coordinator %q, whose certificate this is: add it under [[coordinators]]", o.File, name)
	}
	n.Self = n.Coordinators[i]
	self := &n.Self
	self.ListenAPI = cmp.Or(o.ListenAPI, self.ListenAPI, bindFor(self.API))
	self.ListenRaft = cmp.Or(o.ListenRaft, self.ListenRaft, bindFor(self.Raft))
	self.ListenAgents = cmp.Or(o.ListenAgents, self.ListenAgents, bindFor(self.Agents))
	self.Metrics = cmp.Or(o.Metrics, self.Metrics)
	return n, n.CheckOpenListener(self.Metrics)
}

// LoadAgent prepares the agent that the credentials name.
func LoadAgent(o Overrides) (*Node[Host], error) {
	n, err := loadNode[Host](o, trust.Agent)
	if err != nil {
		return nil, err
	}
	id := n.Trust.Identity()
	i := slices.IndexFunc(n.Hosts, func(h Host) bool { return h.Name == id.Name && h.Number == id.Host })
	if i < 0 {
		return nil, fmt.Errorf("%s has no host %q with number %d, whose certificate this is: add it under [[hosts]]", o.File, id.Name, id.Host)
	}
	n.Self = n.Hosts[i]
	self := &n.Self
	self.Listen = cmp.Or(o.Listen, self.Listen, bindFor(self.Address))
	self.Metrics = cmp.Or(o.Metrics, self.Metrics)
	if o.Capacity != "" {
		if err := self.Capacity.Set(o.Capacity); err != nil {
			return nil, err
		}
	}
	return n, n.CheckOpenListener(self.Metrics)
}

func loadNode[Self Coordinator | Host](o Overrides, role trust.Role) (*Node[Self], error) {
	c, err := Load(o.File)
	if err != nil {
		return nil, err
	}
	c.Paths = Paths{cmp.Or(o.Paths.Credentials, c.Paths.Credentials), cmp.Or(o.Paths.Data, c.Paths.Data), cmp.Or(o.Paths.Socket, c.Paths.Socket)}
	node, err := trust.LoadNode(c.Paths.Credentials)
	if err != nil {
		return nil, err
	}
	if id := node.Identity(); id.Role != role || id.Cluster != c.Name {
		return nil, fmt.Errorf("%s holds the credentials of %v in cluster %q: point --credentials at those of a %s of %q", c.Paths.Credentials, id, id.Cluster, role, c.Name)
	}
	return &Node[Self]{Cluster: c, Trust: node, Exposed: o.Exposed, File: o.File}, nil
}

// CheckOpenListener reports whether a listener that asks for no credentials may bind address. An empty address binds nothing.
func (n *Node[Self]) CheckOpenListener(address string) error {
	if address == "" {
		return nil
	}
	host, _, err := split(address)
	if err == nil && !n.Exposed && !machine.IsLoopback(host) {
		return fmt.Errorf("%s would answer anyone on the network, with no credentials: bind 127.0.0.1, or pass --insecure-listen", address)
	}
	return err
}

// bindFor returns the address to bind, for a node that others reach at address. A name gets every interface, since many systems resolve
// their own name to loopback.
func bindFor(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if _, isIP := machine.IP(host); isIP || machine.IsLoopback(host) {
		return address
	}
	return ":" + port
}
