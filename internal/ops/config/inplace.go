package config

import (
	"cmp"
	"errors"
	"path/filepath"
)

// The defaults of InPlace.
const (
	DefaultPins      = "/sys/fs/bpf/shufflefair"
	DefaultProbePort = 7406
)

// InPlace lets agents schedule programs' own connections. It is off while it lists no interface.
type InPlace struct {
	Interfaces []string `toml:"interfaces,omitempty"`
	Pins       string   `toml:"pins,omitempty"`       // a directory on a BPF file system
	ProbePort  uint16   `toml:"probe_port,omitempty"` // where `shufflefair doctor` on other hosts connects

	// A connection to one of these ports is scheduled even if nobody claims it. It belongs to the tenant that its Unix
	// user maps to, by name or number, or else to the default one.
	UnclaimedPorts Ports             `toml:"unclaimed_ports,omitempty"`
	Users          map[string]string `toml:"users,omitempty"`
	DefaultTenant  string            `toml:"default_tenant,omitempty"`
}

// PinsOf is where one host's agent pins its programs. Several agents may share a machine.
func (p InPlace) PinsOf(host string) string { return filepath.Join(cmp.Or(p.Pins, DefaultPins), host) }

// Probe is ProbePort or its default.
func (p InPlace) Probe() uint16 { return cmp.Or(p.ProbePort, DefaultProbePort) }

func (p InPlace) check(tunnelPorts Ports) error {
	switch catches := len(p.UnclaimedPorts) > 0; {
	case catches && p.DefaultTenant == "":
		return errors.New("unclaimed_ports needs a default_tenant, for the users that map to none")
	case len(p.Interfaces) > 0 && len(tunnelPorts) == 0 && !catches:
		return errors.New("no connection could be scheduled: list the servers' ports in tunnel_ports or unclaimed_ports")
	}
	return nil
}
