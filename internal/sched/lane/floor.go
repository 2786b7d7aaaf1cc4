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

	// These two are Port and Beside for all lanes together whose tenants have a cap, or are not known.
	Capped       coflow.Bytes
	CappedBeside [2]coflow.Bytes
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
