package lane

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// FloorWindow is the span of the promises port_capacity and floor.
const FloorWindow = 100 * time.Millisecond

// A Floor is the most that a kernel grants by itself in any FloorWindow, each way, to the lanes that lack one of their agents.
type Floor struct {
	Flow   coflow.Bytes    // to one lane
	Port   coflow.Bytes    // to all, while this host's own agent is absent
	Beside [2]coflow.Bytes // to all, by side, while that is present, and its gates share the port

	Caps *Caps
	// SharesCaps says, by side, that a present agent's gate grants from a cap too. The floor then pays only half of each.
	SharesCaps [2]bool
}

// A Cap is the most that a Floor pays to one team or department in any FloorWindow, each way.
type Cap struct {
	Of   coflow.Tenant
	Most coflow.Bytes
}

// Caps never change, so other settings come with another pointer.
type Caps struct {
	// ByTenant has each tenant that has a cap, with its own, its department's, or both.
	ByTenant map[coflow.Tenant][]Cap
	// Lowest are those of the tenant that may move least. A lane whose tenant is not known counts as that tenant's.
	Lowest []Cap
}

// A FloorPayer is the part of a kernel that pays the Floor. While its agent is present, it pays only from funds that the gate has room for.
type FloorPayer interface {
	// CollectFloor takes a port's funds back, and returns how much has been paid there since any agent's last call.
	CollectFloor(coflow.Side) coflow.Bytes
	// FundFloor follows that.
	FundFloor(side coflow.Side, n coflow.Bytes)
}

// A FloorUse is what a present agent knows of the connections that it has left to the floor.
type FloorUse struct {
	Connections int
	// These are of the lanes that no flow has, and so no gate follows.
	Moved  [2]coflow.Bytes // by side, since the last report
	Credit coflow.Bytes    // that their senders have yet to use
}
