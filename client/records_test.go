package client

import (
	"bytes"
	"slices"
	"testing"
)

func TestAnAlertIsFoundHoweverTheReadsFall(t *testing.T) {
	record := func(kind byte, body []byte) []byte {
		return append([]byte{kind, 3, 3, byte(len(body) >> 8), byte(len(body))}, body...)
	}
	old, sealed := record(21, make([]byte, 26)), record(23, make([]byte, 19))
	data := slices.Concat(record(22, nil), record(23, bytes.Repeat(old, 10)), record(23, sealed), record(23, make([]byte, 256+19)))
	for size := 1; size <= len(data)+len(old); size++ {
		for _, last := range [][]byte{nil, old, sealed} {
			var s recordScanner
			found := false
			for piece := range slices.Chunk(slices.Concat(data, last), size) {
				found = s.passesAlert(piece) || found
			}
			if found != (last != nil) {
				t.Fatalf("in reads of %d bytes that end in %v, an alert was found: %v", size, last, found)
			}
		}
	}
}
