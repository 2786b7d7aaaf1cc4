package workload

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func written(t *testing.T, name string, s Shape) *bytes.Buffer {
	t.Helper()
	var file bytes.Buffer
	w, err := Generate(name, s)
	if err != nil || w.Write(&file) != nil {
		t.Fatal(err)
	}
	return &file
}

func TestEveryKindIsRepeatableAndValidAtAnySize(t *testing.T) {
	for _, kind := range Kinds {
		for _, s := range []Shape{{Hosts: 4}, {Hosts: 5, Length: time.Second}, {Hosts: 6, Length: time.Second}, {Hosts: 333, Length: 2 * time.Second}} {
			file := written(t, kind.Name, s)
			if again := written(t, kind.Name, s); again.String() != file.String() {
				t.Errorf("%s %+v: two calls differ", kind.Name, s)
			}
			s.Seed++
			if written(t, kind.Name, s).String() == file.String() {
				t.Errorf("%s %+v: the seed changes nothing", kind.Name, s)
			}
			if w, err := Read(file); err != nil || len(w.Coflows) == 0 {
				t.Errorf("%s %+v: unreadable or empty: %v", kind.Name, s, err)
			}
		}
	}
}

func TestLoadIsTheSameAtAnySizeAndLength(t *testing.T) {
	for name, want := range map[string]float64{"steady": 0.5, "peak": 0.7, "crowded": 0.9, "habits": 0.8} {
		for _, s := range []Shape{{Hosts: 20, Length: 30 * time.Second}, {Hosts: 100, Length: 90 * time.Second}} {
			w, _ := Generate(name, s)
			var offered coflow.Bytes
			for _, c := range w.Coflows {
				offered += c.Bytes()
			}
			if got := float64(offered) / float64(w.Link.Over(s.Length)) / float64(s.Hosts); math.Abs(got-want) > 0.05 {
				t.Errorf("%s %+v: load %.2f, want %.1f", name, s, got, want)
			}
		}
	}
}
