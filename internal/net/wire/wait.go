package wire

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// MaxWaits is how many one report may have before it leaves out further coflows'.
const MaxWaits = 4096

// A Wait is for how long in all one tenant's bytes have passed a port, while a coflow waited for its turn there.
// The tenant may be the coflow's own.
type Wait struct {
	Coflow coflow.ID // 0 in a Burst
	Egress bool      // Otherwise the port is the host's ingress.
	Tenant coflow.Tenant
	Time   time.Duration
}

func (w *Wait) pack(r *row) int {
	r[0], r[1], r[2], r[3] = uint64(w.Coflow), protowire.EncodeBool(w.Egress), uint64(w.Tenant), uint64(w.Time)
	return 4
}

func (w *Wait) unpack(r *row) bool {
	*w = Wait{coflow.ID(r[0]), r[1] != 0, coflow.Tenant(r[2]), time.Duration(r[3])}
	return r[2] <= math.MaxUint32 && r[3] <= maxSigned
}
