package acks

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"reflect"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

func TestFormatsArePinned(t *testing.T) {
	compattest.PinGob(t, "version4", []host.SavedAcks{}) // It is only read, so it gets no more samples.
	compattest.Pin(t, "marks", example().Marks, func(marks []counts.Saved) []byte { return appendMarks(nil, marks) },
		func(text []byte) ([]counts.Saved, error) { return parseMarks(nil, text), nil })
	compattest.Pin(t, "version5", example(), func(c Contents) []byte { return owner.Encode(nil, c) },
		func(text []byte) (Contents, error) {
			c, _ := owner.Decode(text)
			return c, nil
		}, "Ticket.HostsGone", "Ticket.Entrances")
}

// example has every field that is saved. A mark names a subtotal only in a report.
func example() Contents {
	c := compattest.Filled[Contents]()
	c.Marks[0].Subtotal = 0
	return c
}

var owner = Owner{"h1", 1}

func TestRecordsOfVersion5MayFollowThoseOfVersion4(t *testing.T) {
	want := example()
	var acks bytes.Buffer
	if err := gob.NewEncoder(&acks).Encode(want.Acks); err != nil {
		t.Fatal(err)
	}
	var file []byte
	for kind, body := range map[uint32][]byte{0: acks.Bytes(), version4Marks: appendMarks(nil, want.Marks)} {
		summed := append(binary.LittleEndian.AppendUint32(nil, kind|uint32(len(body))), body...)
		file = slices.Concat(file, owner.checksum(4, summed), summed)
	}
	file = owner.Encode(file, want)
	want.Add(want)
	if got, size := owner.Decode(file); !reflect.DeepEqual(got, want) || size != int64(len(file)) {
		t.Errorf("%d of %d bytes gave %+v", size, len(file), got)
	}
	if _, size := (Owner{"h2", 2}).Decode(file); size > 0 {
		t.Error("another host takes them for its own")
	}
}

func FuzzParseMarks(f *testing.F) {
	f.Add(appendMarks(nil, example().Marks))
	f.Fuzz(func(t *testing.T, text []byte) {
		marks := parseMarks(nil, text)
		if again := parseMarks(nil, appendMarks(nil, marks)); !slices.Equal(marks, again) {
			t.Errorf("%+v came back as %+v", marks, again)
		}
	})
}
