package tunnel

import (
	"errors"
	"testing"

	"github.com/shufflefair/shufflefair/internal/wire"
)

func FuzzHeader(f *testing.F) {
	f.Add(header{port: 7337, ticket: "sft1abc"}.String())
	f.Add(header{answers: newFlowID()}.String())
	f.Add("back 0")
	f.Add("dial 65536 x")
	f.Fuzz(func(t *testing.T, text string) {
		h, err := parseHeader(text)
		if again, _ := parseHeader(h.String()); err == nil && again != h {
			t.Errorf("%q was read as %+v, and that as %+v", text, h, again)
		}
	})
}

func TestResolve(t *testing.T) {
	hosts := []wire.HostEntry{
		{Name: "a", Address: "10.0.0.1:7403"},
		{Name: "b", Address: "b.rack:7403"},
		{Name: "c", Address: "127.0.0.1:7403"},
		{Name: "twin1", Address: "10.0.0.9:7403"},
		{Name: "twin2", Address: "10.0.0.9:7503"},
	}
	var r resolver
	for given, want := range map[string]string{"a": "a", "10.0.0.1": "a", "b.rack": "b", "localhost": "c", "twin2": "twin2", "10.0.0.9": "", "": ""} {
		got, err := r.resolve(t.Context(), given, hosts)
		if refusal, _ := errors.AsType[*Error](err); got != want || want == "" && refusal.Code != UnknownHost {
			t.Errorf("%q is host %q (%v), want %q", given, got, err, want)
		}
	}
}
