package acklog

import "github.com/shufflefair/shufflefair/internal/coflow"

// Distinct decodes some saved logs of one coflow, in order, and leaves out every entry that has come before.
func Distinct(id coflow.ID, logs [][]byte) []Entry {
	const usualEntry = 16 // bytes
	size := 0
	for _, saved := range logs {
		size += len(saved)
	}
	distinct := make([]Entry, 0, size/usualEntry/2) // Most are in two copies.
	// Jobs number their flows densely, so a table by flow has nearly all entries. A map of a million would take a second.
	firstOfFlow := make([]uint32, 1+size/usualEntry) // one more than an index of distinct, or 0
	others := map[Entry]bool{}
	for _, saved := range logs {
		for e := range Entries(id, saved) {
			switch first := &firstOfFlow[uint64(e.Flow)%uint64(len(firstOfFlow))]; {
			case *first == 0:
				*first = uint32(len(distinct) + 1)
			case distinct[*first-1] == e || others[e]:
				continue
			default:
				others[e] = true
			}
			distinct = append(distinct, e)
		}
	}
	return distinct
}
