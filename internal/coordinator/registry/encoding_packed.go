package registry

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// Every coflow makes several entries, and a message for each cost the members as much as applying it. So those commands are
// packed. After the header come a zero, with which no message begins, the kind, the time, and the fields in a fixed order.
// Numbers are varints, and a text or a list follows its length. A command that gets another field needs a new kind.
const (
	packedRegister = iota + 1
	packedRedeem
	packedSeal
	packedEnd
	packedCheckpoint
	packedSealOfAttempts = 20 // its attempts, and then as packedSeal
	// These two are as packedRegister and packedRedeem, and then have the urgency.
	packedRegisterWithUrgency = 30
	packedRedeemWithUrgency   = 31
)

// appendPackedCommand returns nil for a command that is not packed.
func appendPackedCommand(dst []byte, now coflow.Time, command Command) []byte {
	begin := func(kind uint64, estimate int) []byte {
		return appendNumbers(slices.Grow(dst, 48+estimate), 0, kind, uint64(now))
	}
	register := func(c Register, plain, withUrgency uint64) []byte {
		estimate := 96 + len(c.Name) + 3*len(c.Hosts)
		if c.Urgency != coflow.Normal {
			return appendNumbers(appendRegister(begin(withUrgency, estimate), c), uint64(c.Urgency))
		}
		return appendRegister(begin(plain, estimate), c)
	}
	switch c := command.(type) {
	case Register:
		return register(c, packedRegister, packedRegisterWithUrgency)
	case Redeem:
		return register(Register(c), packedRedeem, packedRedeemWithUrgency)
	case Seal:
		if len(c.Seal.Attempts) > 0 {
			return appendSeal(appendList(begin(packedSealOfAttempts, 0), encodeAttempts(c.Seal.Attempts)), c)
		}
		return appendSeal(begin(packedSeal, 0), c)
	case End:
		return appendEnd(begin(packedEnd, 24*len(c)), c)
	case Checkpoint:
		return appendCheckpoint(begin(packedCheckpoint, 0), c)
	}
	return nil
}

func (d *decoder) packedCommand(body []byte) (now coflow.Time, command Command) {
	u := &unpacker{data: body, at: 1}
	kind := u.number()
	now = coflow.Time(u.number())
	switch kind {
	case packedRegister:
		command = u.register()
	case packedRedeem:
		command = Redeem(u.register())
	case packedRegisterWithUrgency:
		command = u.registerWithUrgency()
	case packedRedeemWithUrgency:
		command = Redeem(u.registerWithUrgency())
	case packedSeal:
		command = u.seal()
	case packedSealOfAttempts:
		attempts := d.attempts(unpackList[uint64](u))
		seal := u.seal()
		seal.Seal.Attempts = attempts
		command = seal
	case packedEnd:
		command = u.end()
	case packedCheckpoint:
		var in storev1.Checkpoint
		d.require(proto.Unmarshal(u.part(), &in) == nil)
		count := u.length()
		in.Packed, u.at = u.data[u.at:], len(u.data)
		saved := d.checkpoint(&in)
		d.require(len(saved) == len(in.Coflows)+count)
		command = saved
	}
	d.require(command != nil && !u.failed && !u.more())
	return now, command
}

func appendRegister(dst []byte, c Register) []byte {
	dst = appendNumbers(dst, uint64(c.Tenant), uint64(c.Idle), c.Caller, uint64(c.Generation), uint64(c.Arrival), uint64(c.ID), uint64(c.Service),
		uint64(c.Turnover), c.Reserve.Term, uint64(c.Reserve.Above))
	dst = appendList(appendList(appendList(dst, c.Reserve.IDs), c.Hosts), c.Entrances)
	dst = appendNumbers(appendTexts(dst, c.Name, c.Job, c.Continues), uint64(len(c.Asked)))
	for _, r := range c.Asked {
		dst = appendNumbers(dst, r.Clock, uint64(r.At))
	}
	return dst
}

func (u *unpacker) register() Register {
	c := Register{
		Tenant: coflow.Tenant(u.upTo(math.MaxUint32)), Idle: time.Duration(u.number()), Caller: u.number(), Generation: coflow.Generation(u.number()),
		Arrival: coflow.Arrival(u.number()), ID: coflow.ID(u.number()), Service: coflow.Bytes(u.number()), Turnover: plan.Turnover(u.number()),
		Reserve: Reserve{Term: u.number(), Above: coflow.ID(u.number()), IDs: unpackList[coflow.ID](u)},
		Hosts:   unpackList[coflow.Host](u), Entrances: unpackList[coflow.Host](u), Name: u.text(), Job: u.text(), Continues: u.text(),
		Asked: roomFor[Reading](u),
	}
	for i := range c.Asked {
		c.Asked[i] = Reading{u.number(), coflow.Time(u.number())}
	}
	return c
}

func (u *unpacker) registerWithUrgency() Register {
	c := u.register()
	c.Urgency = coflow.Urgency(u.upTo(math.MaxUint8))
	return c
}

const (
	sealedByAdmin = 1 << iota
	sealedTunnels
	sealedAcceptBroken
	sealedReceived
	sealedSettled
	sealedPartial
	sealedWitnessed
)

func appendSeal(dst []byte, c Seal) []byte {
	s := &c.Seal
	dst = appendNumbers(dst, bitsOf(c.By.Admin, s.Tunnels, s.AcceptBroken, s.Received, c.Settled, s.Partial, s.Witnessed), uint64(c.By.Tenant), uint64(c.Coflow), c.Caller)
	return appendNumbers(appendList(appendList(appendRanges(dst, s.Flows), c.hosts), c.Witnesses), 0)
}

func (u *unpacker) seal() Seal {
	flags := u.number()
	s := Seal{
		By: Caller{coflow.Tenant(u.upTo(math.MaxUint32)), flags&sealedByAdmin != 0}, Coflow: coflow.ID(u.number()), Caller: u.number(),
		Seal: coflow.Seal{
			Flows:   u.ranges(roomFor[coflow.FlowRange](u)),
			Tunnels: flags&sealedTunnels != 0, AcceptBroken: flags&sealedAcceptBroken != 0, Received: flags&sealedReceived != 0,
			Partial: flags&sealedPartial != 0, Witnessed: flags&sealedWitnessed != 0,
		},
		Settled: flags&sealedSettled != 0, hosts: unpackList[coflow.Host](u), Witnesses: unpackList[coflow.Host](u),
	}
	_ = unpackList[coflow.Host](u) // No leader has ever filled this list.
	return s
}

func appendEnd(dst []byte, endings End) []byte {
	dst = appendNumbers(dst, uint64(len(endings)))
	for _, e := range endings {
		dst = appendTexts(appendNumbers(dst, uint64(e.Coflow), uint64(e.State), uint64(e.Service), uint64(e.Busiest), bitsOf(e.Unaccepted, e.Unheard, e.Wordless)), e.Reason)
	}
	return dst
}

func (u *unpacker) end() End {
	endings := roomFor[plan.Ending](u)
	for i := range endings {
		endings[i] = plan.Ending{
			Coflow: coflow.ID(u.number()), State: coflow.State(u.upTo(math.MaxUint8)), Service: coflow.Bytes(u.number()), Busiest: coflow.Bytes(u.number()),
		}
		flags := u.number()
		endings[i].Unaccepted, endings[i].Unheard, endings[i].Wordless = flags&1 != 0, flags&2 != 0, flags&4 != 0
		endings[i].Reason = u.text()
	}
	return endings
}

// appendCheckpoint appends a message with the unusual coflows, how many others there are, and those.
func appendCheckpoint(dst []byte, saved Checkpoint) []byte {
	var unusual storev1.Checkpoint
	size := 0
	for i := range saved {
		size += estimateProgress(&saved[i])
		if !isUsual(&saved[i]) {
			unusual.Coflows = append(unusual.Coflows, encodeProgress(saved[i]))
		}
	}
	dst = slices.Grow(dst, size)
	dst = appendNumbers(protowire.AppendBytes(dst, appendMessage(nil, &unusual)), uint64(len(saved)-len(unusual.Coflows)))
	for i := range saved {
		if isUsual(&saved[i]) {
			dst = appendProgress(dst, &saved[i])
		}
	}
	return dst
}
