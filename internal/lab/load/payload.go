package load

import (
	"bytes"
	"math/rand/v2"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A flow's payload is a run of pages. Each is cut from one table of noise, at a place that the flow, the attempt and
// the page's number pick. So sending copies nothing and checking is one comparison, yet bytes that land at another
// offset or in another flow pass only once in a million.
const (
	pageSize = 256 << 10
	places   = 1 << 20
)

var noise = sync.OnceValue(func() []byte {
	table := make([]byte, places+pageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(table) // it cannot fail
	return table
})

// payload returns a flow's bytes from one offset up to another, or to the end of the page if that comes first.
func payload(key coflow.FlowKey, from, to coflow.Bytes) []byte {
	var place uint64
	for _, word := range [...]uint64{uint64(key.Coflow), uint64(key.Flow), uint64(key.Attempt), uint64(from / pageSize)} {
		place = (place ^ word + 1) * 0x9e3779b97f4a7c15
		place ^= place >> 32
	}
	page := noise()[place%places:][from%pageSize : pageSize]
	return page[:min(coflow.Bytes(len(page)), to-from)]
}

// belongs reports whether got is what the flow has at offset.
func belongs(key coflow.FlowKey, offset coflow.Bytes, got []byte) bool {
	for end := offset + coflow.Bytes(len(got)); offset < end; {
		want := payload(key, offset, end)
		if !bytes.HasPrefix(got, want) {
			return false
		}
		got = got[len(want):]
		offset = offset + coflow.Bytes(len(want))
	}
	return true
}
