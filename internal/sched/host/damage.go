package host

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Payload may leave straight from a tenant's memory and arrive straight in another's, so a bad checksum is as likely to
// be a tenant's doing as the network's. Either way it must cost only that flow, and not the link that others share.

// maxDamage is how often the same bytes may come damaged. No network does that, so they must be spoilt at their source.
const maxDamage = 8

// damage counts how often the bytes at one offset have come damaged.
type damage struct {
	offset coflow.Bytes
	times  int
}

// Damaged is called in place of Receive when a Data message's payload has failed its checksum. The flow resumes where
// it stands.
func (r *Receiver) Damaged(now coflow.Time, peer coflow.Host, key coflow.FlowKey) {
	in := r.flows.byKey[key]
	if in == nil || in.Peer != peer || !in.linked() {
		return
	}
	if in.damage.offset != in.offset {
		in.damage = damage{offset: in.offset}
	}
	in.damage.times++
	if in.damage.times == maxDamage {
		r.fail(now, in, fmt.Errorf("%w: the bytes from offset %d on failed their checksum %d times; one of its programs may be writing "+
			"to memory that it shares with its agent", ErrAborted, in.offset, maxDamage))
		return
	}
	r.sched.reply(now, in, wire.Reopen)
	r.unlink(now, in)
}
