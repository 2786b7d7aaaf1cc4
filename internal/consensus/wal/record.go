package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/consensus"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

const checksumBytes = 4

// appendFrame encodes a write without its snapshot, which has a file of its own.
func appendFrame(dst []byte, w *consensus.Write, restart bool) ([]byte, error) {
	frame := &storev1.Frame{
		Term: w.State.Term, Vote: w.State.Vote, Commit: w.State.Commit, Restart: restart,
		Witnesses: encodeMembers(w.State.Witnesses), Entries: make([]*storev1.Entry, len(w.Entries)),
	}
	if len(w.State.Witnesses) > 0 {
		frame.LeftUnixMs = w.State.Left.UnixMilli()
	}
	for i, e := range w.Entries {
		frame.Entries[i] = &storev1.Entry{Term: e.Term, Index: e.Index, Data: e.Data}
		if c := e.Change; c != nil {
			frame.Entries[i].Change = &storev1.Change{Member: encodeMember(c.Member), Suffrage: storev1.Suffrage(c.Suffrage)}
		}
	}
	return proto.MarshalOptions{}.MarshalAppend(dst, frame)
}

// decodeFrame returns a write whose snapshot, if it has one, is blank.
func decodeFrame(body []byte) (*consensus.Write, error) {
	var frame storev1.Frame
	if err := proto.Unmarshal(body, &frame); err != nil {
		return nil, err
	}
	w := &consensus.Write{State: consensus.HardState{Term: frame.Term, Vote: frame.Vote, Commit: frame.Commit}}
	if len(frame.Witnesses) > 0 {
		w.State.Witnesses = decodeMembers(frame.Witnesses)
		w.State.Left = time.UnixMilli(frame.LeftUnixMs)
	}
	if frame.Restart {
		w.Snapshot = new(consensus.Snapshot)
	}
	for _, in := range frame.Entries {
		e := consensus.Entry{Position: consensus.Position{Term: in.Term, Index: in.Index}, Data: in.Data}
		if c := in.Change; c != nil {
			if _, known := storev1.Suffrage_name[int32(c.Suffrage)]; !known {
				return nil, fmt.Errorf("entry %d gives a member the unknown part %d", e.Index, c.Suffrage)
			}
			e.Change = &consensus.Change{Member: decodeMember(c.Member), Suffrage: consensus.Suffrage(c.Suffrage)}
		}
		w.Entries = append(w.Entries, e)
	}
	return w, nil
}

// encodeSnapshot returns the parts of a file. One of them is the state itself.
func encodeSnapshot(s *consensus.Snapshot) ([][]byte, error) {
	const stateField = 6
	head, headErr := proto.Marshal(&storev1.Snapshot{
		Term: s.Term, Index: s.Index,
		RosterIndex: s.Roster.Index, Voters: encodeMembers(s.Roster.Voters), Learners: encodeMembers(s.Roster.Learners),
	})
	tail, tailErr := proto.Marshal(&storev1.Snapshot{Origin: uint64(s.Origin)})
	err := errors.Join(headErr, tailErr)
	if len(s.State) > 0 {
		head = protowire.AppendVarint(protowire.AppendTag(head, stateField, protowire.BytesType), uint64(len(s.State)))
	}
	var sum uint32
	for _, part := range [][]byte{head, s.State, tail} {
		for piece := range slices.Chunk(part, pieceBytes) {
			sum = crc32.Update(sum, castagnoli, piece)
		}
	}
	return [][]byte{head, s.State, order.AppendUint32(tail, sum)}, err
}

func decodeSnapshot(text []byte) (consensus.Snapshot, bool) {
	var s storev1.Snapshot
	end := len(text) - checksumBytes
	if end <= 0 || order.Uint32(text[end:]) != crc32.Checksum(text[:end], castagnoli) || proto.Unmarshal(text[:end], &s) != nil {
		return consensus.Snapshot{}, false
	}
	return consensus.Snapshot{
		Position: consensus.Position{Term: s.Term, Index: s.Index}, Origin: consensus.Origin(s.Origin), State: s.State,
		Roster: consensus.Roster{Index: s.RosterIndex, Voters: decodeMembers(s.Voters), Learners: decodeMembers(s.Learners)},
	}, true
}

func encodeMember(m consensus.Member) *storev1.Member {
	return &storev1.Member{Name: m.Name, Address: m.Address}
}

func decodeMember(m *storev1.Member) consensus.Member {
	return consensus.Member{Name: m.GetName(), Address: m.GetAddress()}
}

func encodeMembers(members []consensus.Member) (encoded []*storev1.Member) {
	for _, m := range members {
		encoded = append(encoded, encodeMember(m))
	}
	return encoded
}

func decodeMembers(encoded []*storev1.Member) (members []consensus.Member) {
	for _, m := range encoded {
		members = append(members, decodeMember(m))
	}
	return members
}
