package trace

import (
	"slices"
	"testing"
)

type list []Event

func (l *list) Trace(e *Event) { *l = append(*l, *e) }

func TestASorterKeepsTheOrderOfTimeWithinAndAcrossSteps(t *testing.T) {
	var got list
	s := Sorter{To: &got}
	for _, step := range [][]Event{
		{{At: 5, Kind: Leased}, {At: 2, Kind: Granted}, {At: 2, Kind: Sent}},
		{{At: 7, Kind: Changed}, {At: 3, Kind: Granted}, {At: 4, Kind: Sent}},
	} {
		for _, e := range step {
			s.Trace(&e)
		}
		s.Flush(step[0].At)
	}
	want := list{{At: 2, Kind: Granted}, {At: 2, Kind: Sent}, {At: 5, Kind: Leased}, {At: 5, Kind: Granted}, {At: 5, Kind: Sent}, {At: 7, Kind: Changed}}
	if !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestASorterKeepsWhatHappenedDuringAStepForTheNext(t *testing.T) {
	var got list
	s := Sorter{To: &got}
	s.Trace(&Event{At: 9, Kind: Granted})
	s.Flush(5)
	s.Trace(&Event{At: 6, Kind: Sent})
	s.Flush(10)
	if want := (list{{At: 6, Kind: Sent}, {At: 9, Kind: Granted}}); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}
