package acks

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A record is a SHA-256 checksum, a length of four bytes, and a storev1.AcksRecord. The version and the host go into the
// checksum, so a record counts only on its own host, and one file may have records of several versions.
const (
	version    = 5
	headerSize = sha256.Size + 4
)

// Contents are what some records say.
type Contents struct {
	Acks  []host.SavedAcks
	Marks []counts.Saved
	Use   usage.Saved
}

// Add merges more into c.
func (c *Contents) Add(more Contents) {
	c.Acks = append(c.Acks, more.Acks...)
	c.Marks = append(c.Marks, more.Marks...)
	if more.Use.Version > c.Use.Version {
		c.Use = more.Use
	}
}

// An Owner is the host that records belong to.
type Owner struct {
	Name string
	Host coflow.Host
}

func (o Owner) checksum(version int, lengthAndBody []byte) []byte {
	sum := sha256.New()
	fmt.Fprintln(sum, "shufflefair acknowledgements", version, o.Name, o.Host)
	sum.Write(lengthAndBody)
	return sum.Sum(nil)
}

// Encode appends a record, unless there is nothing to say.
func (o Owner) Encode(dst []byte, c Contents) []byte {
	if len(c.Acks)+len(c.Marks) == 0 && c.Use.Version == 0 {
		return dst
	}
	return o.appendRecord(dst, c)
}

func (o Owner) appendRecord(dst []byte, c Contents) []byte {
	start := len(dst)
	dst = appendBody(append(dst, make([]byte, headerSize)...), c)
	binary.LittleEndian.PutUint32(dst[start+sha256.Size:], uint32(len(dst)-start-headerSize))
	copy(dst[start:], o.checksum(version, dst[start+sha256.Size:]))
	return dst
}

// Decode reads records up to the first that is not sound, and returns how many bytes they took.
func (o Owner) Decode(records []byte) (all Contents, size int64) {
	for rest := records; len(rest) >= headerSize; rest = records[size:] {
		length := binary.LittleEndian.Uint32(rest[sha256.Size:])
		end := headerSize + int64(length&^version4Marks)
		if end > int64(len(rest)) {
			break
		}
		var more Contents
		var err error
		switch sum, summed := rest[:sha256.Size], rest[sha256.Size:end]; {
		case bytes.Equal(sum, o.checksum(version, summed)):
			more, err = parseBody(rest[headerSize:end])
		case bytes.Equal(sum, o.checksum(4, summed)):
			more, err = parseVersion4(length, rest[headerSize:end])
		default:
			return all, size
		}
		if err != nil {
			break
		}
		all.Add(more)
		size += end
	}
	return all, size
}

func appendBody(dst []byte, c Contents) []byte {
	record := storev1.AcksRecord{Marks: appendMarks(make([]byte, 0, 2*markRoom*len(c.Marks)), c.Marks), Use: encodeUse(c.Use)}
	for _, s := range c.Acks {
		t := s.Ticket
		record.Acks = append(record.Acks, &storev1.CoflowAcks{Received: s.Logs[0], Sent: s.Logs[1], Complete: s.Complete, Ticket: &storev1.Ticket{
			Coflow: uint64(t.Coflow), Tenant: uint32(t.Tenant), Weight: t.Weight, Width: t.Width, Inherited: int64(t.Inherited), Life: uint64(t.Life), Token: t.Token,
			Turnover: t.Turnover, Arrival: uint64(t.Arrival), Quota: uint64(t.Origin.Quota), Home: uint32(t.Origin.Home),
			AnyEntrance: t.Connections, Epoch: t.Epoch, Branch: uint64(t.Branch),
		}})
	}
	dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, &record) // No field is required or validated.
	return dst
}

func parseBody(body []byte) (c Contents, err error) {
	var record storev1.AcksRecord
	if err := proto.Unmarshal(body, &record); err != nil {
		return c, err
	}
	for _, s := range record.Acks {
		t := s.GetTicket()
		c.Acks = append(c.Acks, host.SavedAcks{Logs: [2][]byte{s.Received, s.Sent}, Complete: s.Complete, Ticket: coflow.Ticket{
			Coflow: coflow.ID(t.GetCoflow()), Tenant: coflow.Tenant(t.GetTenant()), Weight: t.GetWeight(), Width: t.GetWidth(),
			Inherited: coflow.Bytes(t.GetInherited()), Life: coflow.Life(t.GetLife()), Token: t.GetToken(), Epoch: t.GetEpoch(),
			Turnover: t.GetTurnover(), Arrival: coflow.Arrival(t.GetArrival()), Branch: coflow.Branch(t.GetBranch()),
			Origin: coflow.Origin{Quota: coflow.ID(t.GetQuota()), Home: coflow.Host(t.GetHome())}, Connections: t.GetAnyEntrance() || len(t.GetEntrances()) > 0,
		}})
	}
	c.Marks, c.Use = parseMarks(nil, record.Marks), decodeUse(record.Use)
	return c, nil
}

func encodeUse(use usage.Saved) *storev1.UnsavedUse {
	if use.Version == 0 {
		return nil
	}
	out := &storev1.UnsavedUse{Version: use.Version, After: use.After}
	for _, b := range use.Accounts {
		batch := &storev1.UnsavedUse_Batch{Agent: b.Agent, Number: b.Number, Follows: b.Follows}
		for _, u := range b.Used {
			batch.Rows = append(batch.Rows, &storev1.UnsavedUse_Row{Tenant: uint32(u.Tenant), Application: []byte(u.Application), Bytes: int64(u.Bytes), Branch: uint64(u.Branch)})
		}
		for _, u := range b.Unanswered {
			batch.Unanswered = append(batch.Unanswered, &storev1.UnsavedUse_Unanswered{Life: uint64(u.Life), Coflow: uint64(u.Coflow), Tenant: uint32(u.Tenant), Bytes: int64(u.Bytes)})
		}
		out.Batches = append(out.Batches, batch)
	}
	for _, o := range use.Offsets {
		out.Offsets = append(out.Offsets, &storev1.UnsavedUse_Offset{Coflow: uint64(o.Coflow), Flow: uint64(o.Flow), Attempt: o.Attempt, Bytes: int64(o.Bytes)})
	}
	return out
}

func decodeUse(in *storev1.UnsavedUse) usage.Saved {
	use := usage.Saved{Version: in.GetVersion(), After: in.GetAfter()}
	for _, b := range in.GetBatches() {
		batch := usage.Account{Account: wire.Account{AccountName: wire.AccountName{Agent: b.Agent, Number: b.Number}, Follows: b.Follows}}
		for _, u := range b.Rows {
			batch.Used = append(batch.Used, wire.Used{Tenant: coflow.Tenant(u.Tenant), Application: string(u.Application), Bytes: coflow.Bytes(u.Bytes), Branch: coflow.Branch(u.Branch)})
		}
		for _, u := range b.Unanswered {
			batch.Unanswered = append(batch.Unanswered, usage.Unanswered{Life: coflow.Life(u.Life), Coflow: coflow.ID(u.Coflow), Tenant: coflow.Tenant(u.Tenant), Bytes: coflow.Bytes(u.Bytes)})
		}
		use.Accounts = append(use.Accounts, batch)
	}
	for _, o := range in.GetOffsets() {
		key := coflow.FlowKey{Coflow: coflow.ID(o.Coflow), Flow: coflow.FlowID(o.Flow), Attempt: o.Attempt}
		use.Offsets = append(use.Offsets, usage.Offset{FlowKey: key, Bytes: coflow.Bytes(o.Bytes)})
	}
	return use
}

func appendMarks(b []byte, marks []counts.Saved) []byte {
	for _, m := range marks {
		attemptAndFlags := uint64(m.Attempt)<<2 | protowire.EncodeBool(m.Sum)<<1 | protowire.EncodeBool(m.Final)
		for _, n := range [...]uint64{uint64(m.Life), uint64(m.Tenant), uint64(m.Coflow), uint64(m.Flow), uint64(m.Bytes), attemptAndFlags, uint64(m.Sink)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	return b
}

// parseMarks appends the watermarks up to the first that is not sound.
func parseMarks(marks []counts.Saved, b []byte) []counts.Saved {
	for {
		var n [7]uint64
		for i := range n {
			value, width := binary.Uvarint(b)
			if width <= 0 {
				return marks
			}
			n[i] = value
			b = b[width:]
		}
		m := wire.Watermark{Coflow: coflow.ID(n[2]), Flow: coflow.FlowID(n[3]), Bytes: coflow.Bytes(n[4]), Attempt: uint32(n[5] >> 2), Sink: wire.Sink(n[6])}
		m.Sum, m.Final = n[5]&2 != 0, n[5]&1 != 0
		marks = append(marks, counts.Saved{Life: coflow.Life(n[0]), Tenant: coflow.Tenant(n[1]), Watermark: m})
	}
}
