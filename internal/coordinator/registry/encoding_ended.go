package registry

import (
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// An ended coflow has the same layout in an archive and in a snapshot. It is these varints, and each text follows its length:
//
//	state, flags, ID, arrival, width, flows, service, busiest, inherited, expected, the seal's digest
//	when it was registered, admitted and ended, each as a signed step from the time before
//	name, job, reason
//	how many entrances, and each
//	only if a flag says so: its urgency
//	only if a flag says so: how many hosts its count has settled without, and each

const (
	endedLowerBound = 1 << iota
	endedSealed
	endedTunnels
	endedAcceptBroken
	endedHasEntrance
	endedWithout
	endedWithUrgency
)

func timeOf(a coflow.Arrival) coflow.Time { return coflow.Time(a) * time.Microsecond }

func appendEnded(dst []byte, c *record) []byte {
	flags := bitsOf(c.LowerBound, c.Sealed, c.Tunnels, c.AcceptBroken, c.HasEntrance, len(c.without) > 0, c.Urgency != coflow.Normal)
	dst = appendNumbers(dst, uint64(c.State), flags, uint64(c.ID), uint64(c.Arrival),
		uint64(c.Width), c.Flows, uint64(c.Service), uint64(c.Busiest), uint64(c.Inherited), uint64(c.Expected), c.digest)
	for _, step := range [...]time.Duration{c.RegisteredAt - timeOf(c.Arrival), c.AdmittedAt - c.RegisteredAt, c.EndedAt - c.AdmittedAt} {
		dst = binary.AppendVarint(dst, int64(step))
	}
	dst = appendList(appendTexts(dst, c.Name, c.Job, c.Reason), c.entrances)
	if c.Urgency != coflow.Normal {
		dst = appendNumbers(dst, uint64(c.Urgency))
	}
	if len(c.without) > 0 {
		dst = appendList(dst, c.without)
	}
	return dst
}

func (u *unpacker) ended(tenant coflow.Tenant) (c record) {
	c.Tenant, c.State = tenant, coflow.State(u.upTo(math.MaxInt8))
	flags := u.number()
	c.LowerBound, c.Sealed, c.Tunnels = flags&endedLowerBound != 0, flags&endedSealed != 0, flags&endedTunnels != 0
	c.AcceptBroken, c.HasEntrance = flags&endedAcceptBroken != 0, flags&endedHasEntrance != 0
	c.ID, c.Arrival, c.Width, c.Flows = coflow.ID(u.number()), coflow.Arrival(u.number()), uint32(u.upTo(math.MaxUint32)), u.number()
	c.Service, c.Busiest = coflow.Bytes(u.number()), coflow.Bytes(u.number())
	c.Inherited, c.Expected, c.digest = coflow.Bytes(u.number()), coflow.Bytes(u.number()), u.number()
	c.RegisteredAt = timeOf(c.Arrival) + u.step()
	c.AdmittedAt = c.RegisteredAt + u.step()
	c.EndedAt = c.AdmittedAt + u.step()
	c.Name, c.Job, c.Reason = u.text(), u.text(), u.text()
	c.entrances = unpackList[coflow.Host](u)
	if flags&endedWithUrgency != 0 {
		c.Urgency = coflow.Urgency(u.upTo(math.MaxUint8))
	}
	if flags&endedWithout != 0 {
		c.without = unpackList[coflow.Host](u)
	}
	return c
}

// unpackEnded is for what this process has packed.
func unpackEnded(tenant coflow.Tenant, packed []byte) record {
	u := unpacker{data: packed}
	return u.ended(tenant)
}

func stateOfEnded(packed []byte) coflow.State { return coflow.State(packed[0]) }

func orderOfEnded(packed []byte) coflow.Arrival {
	u := unpacker{data: packed, at: 2}
	id := coflow.ID(u.number())
	return coflow.Arrival(u.number()).Or(id)
}

// An endedRun is a tenant's ended coflows, packed end to end.
type endedRun struct {
	tenant coflow.Tenant
	parts  [][]byte // each with whole coflows
}

func (r endedRun) size() (size int) {
	for _, part := range r.parts {
		size += len(part)
	}
	return size
}

// appendTo appends the run as one of a storev1.Registry's archives. The library would need it in one piece.
func (r endedRun) appendTo(dst []byte) []byte {
	const archivesField, packedField = 61, 2
	head := appendMessage(nil, &storev1.Archive{Tenant: uint32(r.tenant)})
	head = protowire.AppendVarint(protowire.AppendTag(head, packedField, protowire.BytesType), uint64(r.size()))
	dst = protowire.AppendVarint(protowire.AppendTag(dst, archivesField, protowire.BytesType), uint64(len(head)+r.size()))
	dst = append(dst, head...)
	for _, part := range r.parts {
		dst = append(dst, part...)
	}
	return dst
}

func decodeEndedRun(in *storev1.Archive) endedRun {
	return endedRun{coflow.Tenant(in.Tenant), [][]byte{in.Packed}}
}
