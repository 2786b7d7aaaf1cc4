package tunnel

import (
	"errors"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func FuzzHeader(f *testing.F) {
	f.Add(header{verb: dial, port: 7337, ticket: "sft1abc"}.String())
	f.Add(header{verb: keep, port: 7337, ticket: "sft1abc"}.String())
	f.Add(header{verb: follow, after: newFlowID(), ticket: "sft1abc"}.String())
	f.Add(header{verb: back, after: newFlowID()}.String())
	f.Add(header{verb: dial, port: 7337, ticket: "sft1abc", insists: true}.String())
	f.Add("ask 7 10.0.0.1:80 [::1]:5")
	f.Add("back 0")
	f.Add("dial 65536 x")
	f.Fuzz(func(t *testing.T, text string) {
		h, err := parseHeader(text)
		if again, _ := parseHeader(h.String()); err == nil && again != h {
			t.Errorf("%q was read as %+v, and that as %+v", text, h, again)
		}
	})
}

// GA12
func TestDecodeTakesOneValueInUTF8(t *testing.T) {
	for text, sound := range map[string]bool{"{\"host\":\"zähler\"} \r\n": true, "{\"host\":\"z\xe4hler\"}": false, `{"host":"a"},"once":true}`: false, `{}{}`: false} {
		if err := Decode([]byte(text), new(Request)); (err == nil) != sound {
			t.Errorf("%q got %v", text, err)
		}
	}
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

func TestANewcomerTakesOverNoHostsTunnels(t *testing.T) {
	hosts := []wire.HostEntry{
		{Host: 0, Name: "a", Address: "10.0.1.2:7403"},
		{Host: 1, Name: "b", Address: "b.rack:7403"},
		{Host: 2, Name: "c", Address: "localhost:7403"},
		{Host: 3, Name: "10.0.1.2", Address: "10.0.1.3:7403"},
		{Host: 4, Name: "b.rack", Address: "10.0.1.4:7403"},
		{Host: 5, Name: "e", Address: "a:7403"},
		{Host: 6, Name: "127.0.0.1", Address: "10.0.1.6:7403"},
	}
	var r resolver
	for given, want := range map[string]string{"10.0.1.2": "a", "b.rack": "b", "a": "a", "127.0.0.1": "c", "10.0.1.3": "10.0.1.2"} {
		if got, err := r.resolve(t.Context(), given, hosts); got != want {
			t.Errorf("%q is host %q (%v), want %q", given, got, err, want)
		}
	}
}

func TestANameThatAHostChoseNeverOutranksTheMachineItStandsFor(t *testing.T) {
	victim := wire.HostEntry{Host: 1, Name: "victim", Address: "127.0.0.1:7403"}
	chosen := func(number coflow.Host, name, address string) wire.HostEntry {
		return wire.HostEntry{Host: number, Name: name, Address: address, NameInDNS: true}
	}
	for what, c := range map[string]struct {
		given, want string
		hosts       []wire.HostEntry
	}{
		"it has moved away":          {"localhost", "victim", []wire.HostEntry{victim, chosen(2, "localhost", "10.0.0.2:7403")}},
		"it joined first":            {"localhost", "victim", []wire.HostEntry{chosen(0, "localhost", "10.0.0.2:7403"), victim}},
		"it shares the machine":      {"localhost", "", []wire.HostEntry{victim, chosen(2, "localhost", "127.0.0.1:7503")}},
		"it is alone on the machine": {"localhost", "localhost", []wire.HostEntry{chosen(2, "localhost", "127.0.0.1:7503")}},
		"no host is on the machine":  {"localhost", "localhost", []wire.HostEntry{chosen(2, "localhost", "10.0.0.2:7403")}},
	} {
		if got, err := new(resolver).resolve(t.Context(), c.given, c.hosts); got != c.want {
			t.Errorf("%s: %q is host %q (%v), want %q", what, c.given, got, err, c.want)
		}
	}
}
