package config

import (
	"cmp"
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
	ProbePort  uint16   `toml:"probe_port,omitempty"` // where the doctors of other hosts connect
}

// PinsOf is where one host's agent pins its programs. Several agents may share a machine.
func (p InPlace) PinsOf(host string) string { return filepath.Join(cmp.Or(p.Pins, DefaultPins), host) }

// Probe is ProbePort or its default.
func (p InPlace) Probe() uint16 { return cmp.Or(p.ProbePort, DefaultProbePort) }
