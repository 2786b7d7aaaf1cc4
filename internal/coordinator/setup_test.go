package coordinator

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// All moves are saved in one entry, which the registry takes or refuses whole.
func TestOneBadAddressSpoilsNoOtherHostsMove(t *testing.T) {
	for _, bad := range []string{"a b:7403", "a:07403", "a\x01:7403", "a\xff:7403", strings.Repeat("a", 1000) + ":7403"} {
		c := &Coordinator{log: slog.New(slog.DiscardHandler), state: newStateMachine(func() {}, func(error) {})}
		hosts := []registry.Host{{ID: 0, Name: "bad", Address: "a:1"}, {ID: 1, Name: "good", Address: "b:1"}}
		if err := apply(c.state, registry.Encode(compat.Newest, 0, registry.Configure{Hosts: hosts})).err; err != nil {
			t.Fatal(err)
		}
		leader := &term{Coordinator: c}
		c.current.Store(&termSlot{term: leader})
		c.takeHello(0, wire.Hello{Address: bad})
		c.takeHello(1, wire.Hello{Address: "c:1"})
		if _, due := leader.moved.Load(coflow.Host(0)); due {
			t.Errorf("%.20q is to be saved", bad)
		}
		if _, due := leader.moved.Load(coflow.Host(1)); !due {
			t.Error("a good address is not to be saved")
		}
	}
}
