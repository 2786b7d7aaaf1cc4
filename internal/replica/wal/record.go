package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

var order = binary.LittleEndian

// A frame's body is a series of records. Numbers are uvarints, and bytes follow their length.
const (
	recordEntry      = 1 // index, term, kind, data
	recordTruncation = 2 // the first index to drop
	recordValue      = 3 // key, value
)

var errRecord = errors.New("malformed record")

type entry struct {
	term uint64
	kind raft.LogType
	data []byte
}

// contents is what the records add up to.
type contents struct {
	first   uint64 // the index of entries[0]; zero if there is none
	entries []entry
	values  map[string][]byte
}

func (c *contents) last() uint64 {
	if len(c.entries) == 0 {
		return 0
	}
	return c.first + uint64(len(c.entries)) - 1
}

func (c *contents) add(index uint64, e entry) error {
	if index == 0 || len(c.entries) > 0 && index != c.last()+1 {
		return fmt.Errorf("entry %d cannot follow entry %d", index, c.last())
	}
	if len(c.entries) == 0 {
		c.first = index
	}
	c.entries = append(c.entries, e)
	return nil
}

func (c *contents) truncate(from uint64) {
	if from <= c.first {
		c.first, c.entries = 0, nil
	} else if from <= c.last() {
		c.entries = c.entries[:from-c.first]
	}
}

// replay applies a frame's records, and returns the highest index among them.
func (c *contents) replay(records []byte) (highest uint64, err error) {
	for r := (reader{rest: records}); len(r.rest) > 0; {
		switch r.number() {
		case recordEntry:
			index := r.number()
			highest = max(highest, index)
			if err := c.add(index, entry{r.number(), raft.LogType(r.number()), r.bytes()}); err != nil {
				return 0, err
			}
		case recordTruncation:
			c.truncate(r.number())
		case recordValue:
			key := string(r.bytes())
			c.values[key] = r.bytes()
		default:
			return 0, errRecord
		}
		if r.short {
			return 0, errRecord
		}
	}
	return highest, nil
}

func appendEntry(b []byte, index uint64, e entry) []byte {
	return appendBytes(appendNumbers(b, recordEntry, index, e.term, uint64(e.kind)), e.data)
}

func appendTruncation(b []byte, from uint64) []byte { return appendNumbers(b, recordTruncation, from) }

func appendValue(b []byte, key string, value []byte) []byte {
	return appendBytes(appendBytes(appendNumbers(b, recordValue), []byte(key)), value)
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendBytes(b, data []byte) []byte { return append(appendNumbers(b, uint64(len(data))), data...) }

type reader struct {
	rest  []byte
	short bool
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.short = true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) bytes() []byte {
	n := r.number()
	if n > uint64(len(r.rest)) {
		r.short = true
		return nil
	}
	data := r.rest[:n]
	r.rest = r.rest[n:]
	return slices.Clone(data) // or one entry would pin its whole segment
}
