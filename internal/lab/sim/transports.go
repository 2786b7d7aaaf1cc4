package sim

import (
	"fmt"
	"slices"
	"strings"
)

// Transports says how the jobs' bytes travel. A pointer to one is a command's flag.
type Transports uint8

// The choices of Transports. With both, the coflows take them in turn.
const (
	Streams Transports = iota
	InPlace
	BothTransports
)

var transportNames = []string{Streams: "streams", InPlace: "in-place", BothTransports: "in-place,streams"}

func (t Transports) String() string { return transportNames[t] }

// Type is for the flag's help.
func (Transports) Type() string { return "list" }

// Set takes a comma-separated list.
func (t *Transports) Set(list string) error {
	names := slices.Compact(slices.Sorted(strings.SplitSeq(list, ",")))
	i := slices.Index(transportNames, strings.Join(names, ","))
	if i < 0 {
		return fmt.Errorf("the simulator has %v and %v: give one, or both with a comma", Streams, InPlace)
	}
	*t = Transports(i)
	return nil
}

func (t Transports) carriesInPlace(job int) bool {
	return t == InPlace || t == BothTransports && job%2 == 0
}
