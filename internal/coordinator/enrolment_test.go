package coordinator

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func TestANewcomerCannotBeNamedAfterAnotherMachine(t *testing.T) {
	setup := &registry.Setup{Hosts: []registry.Host{{Name: "a", Address: "10.0.1.2:7403"}, {Name: "b", Address: "b.rack:7403"}}}
	for _, c := range []struct {
		name, address string
		inDNS         []string
		allowed       bool
	}{
		{"c", "10.0.1.3:7403", nil, true},
		{"10.0.1.3", "10.0.1.3:7403", nil, true},
		{"c.rack", "10.0.1.3:7403", []string{"192.168.0.3"}, true},
		{"a.rack", "10.0.1.2:7503", []string{"10.0.1.2"}, true}, // a second agent on that machine
		{"10.0.1.2", "10.0.1.3:7403", nil, false},
		{"10.0.1.9", "10.0.1.3:7403", nil, false}, // a machine that may join later
		{"B.Rack.", "10.0.1.3:7403", nil, false},
		{"b.rack", "10.0.1.3:7403", nil, false},
		{"a.rack", "10.0.1.3:7403", []string{"10.0.1.2"}, false},
	} {
		if err := checkNewName(setup, config.Host{Name: c.name, Address: c.address}, c.inDNS); (err == nil) != c.allowed {
			t.Errorf("%s at %s: %v", c.name, c.address, err)
		}
	}
}
