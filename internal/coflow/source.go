package coflow

import (
	"fmt"
	"hash/fnv"
)

// FirstInferred lies among the standing IDs, above any tenant's.
const FirstInferred = firstStanding | 1<<61

// Leaders number the inferred coflows that they list from FirstListed up to endListed. That is above any ID that the registry
// reaches in two centuries, and exact for a reader of JSON that has only doubles.
const FirstListed, endListed ID = 7 << 50, 1 << 53

// A Source is all that agents can see of whose a connection is, if nobody claims it. Each burst of a source's connections
// is an inferred coflow.
type Source struct {
	Tenant      Tenant `json:",omitempty"`
	Application string `json:",omitempty"` // a workload, a control group or a Unix user, named alike on all hosts
	Ports       string `json:",omitempty"` // the entry of unclaimed_ports that has the server's port, or ExternalPorts
}

// ExternalPorts stands for all servers that have no agent.
const ExternalPorts = "external"

// MaxApplication is the most bytes in the name of a Source's application.
const MaxApplication = 64

// NoTenant is a number that the registry never reaches.
const NoTenant = ^Tenant(0)

// LostRecords is an application of NoTenant. Its row in the ledger has no bytes, but counts how often a host may have lost some.
const LostRecords = "(lost records)"

// Ticket is what the source's flows are scheduled by. Every host derives the same one, so no coordinator is needed.
func (s Source) Ticket(weight float64) Ticket {
	return Ticket{Coflow: s.ID(), Tenant: s.Tenant, Weight: weight}
}

// ID is the one that all the source's bursts have.
func (s Source) ID() ID {
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%d %q %q", s.Tenant, s.Application, s.Ports)
	return FirstInferred | ID(hash.Sum64()>>3)
}

// Inferred reports whether the ID is a Source's, or one that a leader lists. Nobody registers such a coflow, and it never completes.
func (id ID) Inferred() bool { return id >= FirstInferred || FirstListed <= id && id < endListed }

// An OwnerRule says whose the unclaimed connections of some users, cgroups or pods are.
type OwnerRule struct {
	Kind  string // "users", "cgroups" or "pods"; or "external" for a server that has no agent, and no owner
	Name  string
	Owner string // a tenant, perhaps with an urgency
}
