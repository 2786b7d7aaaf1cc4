package config

import (
	"fmt"
	"reflect"
)

// Follow makes in a joined host's configuration the changes that the cluster's file has had, from was to now, and returns
// their keys. A key that is the same in both keeps the host's own value, which an operator may have edited.
func (c *Cluster) Follow(was, now *Cluster) (changed []string) {
	own, before, after := c.agentKeys(), was.agentKeys(), now.agentKeys()
	for i, key := range own {
		if before[i].differs(after[i]) && key.differs(after[i]) {
			key.field().Set(after[i].field())
			changed = append(changed, key.name)
		}
	}
	return changed
}

// KeepOwn carries a host's edits over from its former configuration into the one with which it joins anew, and returns their
// keys. The leader had first given it was. A key that the leader has changed since is no edit, and neither are the coordinators.
func (c *Cluster) KeepOwn(former, was *Cluster) (kept []string) {
	given, own := *c, *former
	own.Follow(was, &given)
	own.Coordinators = given.Coordinators
	own.EncryptPayload = own.EncryptPayload || former.EncryptPayload // One member's file may lag behind another's.
	c.Paths.Data, c.Paths.Socket = own.Paths.Data, own.Paths.Socket
	self := &c.Hosts[0]
	for _, was := range own.Hosts {
		if was.Name == self.Name || len(own.Hosts) == 1 {
			self.Listen, self.Metrics, self.TunnelAPI = was.Listen, was.Metrics, was.TunnelAPI
		}
	}
	return c.Follow(&given, &own)
}

// An agentKey is a key that all agents take from the cluster's file.
type agentKey struct {
	name  string
	value any // points at the field
}

func (k agentKey) field() reflect.Value { return reflect.ValueOf(k.value).Elem() }

// differs compares the values as printed, so that an empty list equals none.
func (k agentKey) differs(other agentKey) bool {
	return fmt.Sprint(k.field()) != fmt.Sprint(other.field())
}

func (c *Cluster) agentKeys() []agentKey {
	return []agentKey{
		{"encrypt_payload", &c.EncryptPayload},
		{"tunnel_ports", &c.TunnelPorts},
		{"dscp", &c.DSCP},
		{"max_tunnels", &c.MaxTunnels},
		{"single_user", &c.SingleUser},
		{"coordinators", &c.Coordinators},
		{"in_place.interfaces", &c.InPlace.Interfaces},
		{"in_place.pins", &c.InPlace.Pins},
		{"in_place.probe_port", &c.InPlace.ProbePort},
		{"in_place.clocked_flows", &c.InPlace.ClockedFlows},
		{"in_place.pods", &c.InPlace.Pods},
		{"in_place.pod_tenant", &c.InPlace.PodTenant},
		{"in_place.pod_tenants", &c.InPlace.PodTenants},
		{"in_place.unclaimed_ports", &c.InPlace.UnclaimedPorts},
		{"in_place.cgroups", &c.InPlace.Cgroups},
		{"in_place.users", &c.InPlace.Users},
		{"in_place.default_tenant", &c.InPlace.DefaultTenant},
		{"in_place.external", &c.InPlace.External},
	}
}
