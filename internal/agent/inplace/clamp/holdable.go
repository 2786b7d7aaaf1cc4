package clamp

import (
	"fmt"
	"sync/atomic"
)

// An Obstacle is why a connection cannot be held. The kernel alters and refuses no segment of such a connection, and
// nothing is injected into it. holdable.h and path.h find the obstacles.
// The reasons are in journal/decisions/what-cannot-be-held.md.
type Obstacle uint32

// The obstacles.
const (
	// Multipath probes a closed window with a byte that only its option marks as no data. An ACK without that option makes
	// both ends fall back to plain TCP, and the byte is then delivered.
	Multipath = Obstacle(bpfObstacleMULTIPATH)
	// A Signed segment is dropped if its window has been lowered, and so is an injected one.
	Signed = Obstacle(bpfObstacleSIGNED)
	// IPsec hides the segments from the programs, and its policy drops injected ones.
	IPsec = Obstacle(bpfObstacleIPSEC)
	// A socket under Repair has its sequence numbers set by its program.
	Repair            = Obstacle(bpfObstacleREPAIR)
	UnlistedInterface = Obstacle(bpfObstacleUNLISTED_INTERFACE)
	Bypassed          = Obstacle(bpfObstacleBYPASSED)
	Translated        = Obstacle(bpfObstacleTRANSLATED)
	NoSlot            = Obstacle(bpfObstacleNO_SLOT)
	// UnknownHost is a server that SetCluster has not named. It may be outside the cluster, or a host that has moved.
	UnknownHost = Obstacle(bpfObstacleUNKNOWN_HOST)
)

var obstacleTexts = map[Obstacle]string{
	Multipath:         "it uses Multipath TCP: have its client use plain TCP, or set net.mptcp.enabled to 0",
	Signed:            "its segments are signed, with TCP-MD5 or TCP-AO",
	IPsec:             "IPsec transforms its packets",
	Repair:            "its socket is being saved or restored, with TCP_REPAIR",
	UnlistedInterface: "its packets use an interface that is not in in_place.interfaces",
	Bypassed:          "its packets miss the agent's programs, by another interface or through another program in front",
	Translated:        "its addresses are translated other than by its pod's own host, or its socket is in another network namespace",
	NoSlot:            "the kernel's table of connections is full",
	UnknownHost:       "it was opened before the agent knew that address of its server's host",
}

func (o Obstacle) Error() string { return obstacleTexts[o] }

// explain names the interface, if that is the obstacle.
func (p *path) explain(o Obstacle, index uint32) error {
	switch o {
	case 0:
		return nil
	case UnlistedInterface:
		return fmt.Errorf("%w: %s", o, p.nameOf(index))
	}
	return o
}

// Obstacle returns nil while the kernel can hold the connection. A signature is noticed with its first segment, and all
// else by Refresh and when the connection ends.
func (c *Conn) Obstacle() error {
	return c.kernel.explain(Obstacle(atomic.LoadUint32(&c.slot.Obstacle)), atomic.LoadUint32(&c.slot.Interface))
}
