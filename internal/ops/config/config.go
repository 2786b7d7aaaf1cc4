// Package config reads, checks and writes the one file that describes a cluster. Every node gets the same file, which
// holds no secret; a node's certificate says which entry is its own.
package config

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
)

// The file's name, and its default place.
const (
	FileName    = "shufflefair.toml"
	DefaultDir  = "/var/lib/shufflefair"
	DefaultFile = DefaultDir + "/" + FileName
)

// A Cluster is the file's content. Settings, Admission, AdminTokens, Hosts and Tenants only seed a new cluster: after its
// first start the replicated registry holds them, and they are changed live.
type Cluster struct {
	Name string `toml:"cluster"`
	// EncryptPayload keeps payload from being read or changed on the wire. That gain was not measured. It is off for its cost:
	// about 7.2 cores for two agents at 22.3 Gbps, against 3.5 to 3.9 at 24.5. Turn it on if others can tap the network, or
	// have raw sockets on a host. See journal/measurements/measurements.md.
	EncryptPayload bool `toml:"encrypt_payload" comment:"Links between agents are always authenticated. This also encrypts their payload."`
	// TunnelPorts lets unmodified programs be scheduled: iperf3 got 79.5 of a port's 80 Mbps through a tunnel. It is empty,
	// which turns tunnels off, because any tenant can reach a listed port on every host. List the ports of the servers whose
	// traffic is to be scheduled. See journal/decisions/tunnels.md.
	TunnelPorts Ports `toml:"tunnel_ports" comment:"The local ports that tunnels may reach on a host, such as ['7337', '40000-40100']."`
	MaxTunnels  int   `toml:"max_tunnels,omitempty"` // of one tenant on one host, each way; 0 for the default
	// SingleUser lets an agent without CAP_NET_ADMIN open tunnels, by taking a connection that has closed before its user was
	// checked for the owner's. It is off because any other user could then write into a tunnel. Set it where a host has no
	// other user, as in a job's own container. See journal/decisions/an-agent-without-capabilities.md.
	SingleUser bool `toml:"single_user,omitempty"`
	// DSCP marks the packets of medium and large coflows, so that switches can serve small ones first.
	// Behind simulated 4:1 uplinks it took 5 to 9% off the mean CCT, and small p99 from 4.7 to 3.3. It is off because it needs
	// switches that have a queue for each mark. Set it on all hosts once they do. See journal/decisions/dscp.md.
	DSCP        []int             `toml:"dscp,omitempty"`
	AdminTokens []trust.TokenHash `toml:"admin_token_hashes"`

	Paths        Paths         `toml:"paths" comment:"Relative paths start from this file's directory."`
	Settings     Settings      `toml:"settings" comment:"Settings, admission, tenants and hosts seed a new cluster. Afterwards, change them live with the CLI."`
	Admission    Admission     `toml:"admission"`
	History      History       `toml:"history,omitempty"`
	InPlace      InPlace       `toml:"in_place,omitempty"`
	Coordinators []Coordinator `toml:"coordinators"`
	Tenants      []Tenant      `toml:"tenants,omitempty"`
	Hosts        []Host        `toml:"hosts,omitempty"`
}

// Paths say where a node keeps its credentials, its state and its socket.
type Paths struct {
	Credentials string `toml:"credentials"`
	Data        string `toml:"data"`
	Socket      string `toml:"socket"` // at which jobs reach the agent
}

// Settings are coflow.Settings in the file's form.
type Settings struct {
	// The mode observe counts traffic and holds none back, so that `shufflefair report` can say what enforcing would gain. It
	// is off because it suspends the promises about rates, and is slow: on `crowded`, mean CCT was about 1,400 ms, against 531
	// when enforcing. Turn it on while jobs are first moved over. See journal/decisions/observing.md.
	Mode   Mode     `toml:"mode,omitempty"`
	Policy Policy   `toml:"policy"`
	Slice  float64  `toml:"slice"`
	Lease  Duration `toml:"lease"`
	Scale  float64  `toml:"scale"`
	// ShareLag is 0 for the default.
	ShareLag Duration `toml:"share_lag"`
}

// SettingsOf converts s to the file's form.
func SettingsOf(s coflow.Settings) Settings {
	return Settings{Mode: Mode(s.Mode), Policy: Policy(s.Policy), Slice: s.Slice, Lease: Duration(s.Lease), Scale: s.Scale, ShareLag: Duration(s.ShareLag)}
}

// Core is the inverse of SettingsOf.
func (s Settings) Core() coflow.Settings {
	return coflow.Settings{
		Mode: coflow.Mode(s.Mode), Policy: coflow.Policy(s.Policy), Slice: s.Slice, Scale: s.Scale, Lease: time.Duration(s.Lease),
		ShareLag: time.Duration(s.ShareLag),
	}
}

// Admission bounds the coflows of the whole cluster. A zero leaves the registry's default.
type Admission struct {
	MaxActive    int      `toml:"max_active,omitempty"`
	MaxQueued    int      `toml:"max_queued,omitempty"`    // for each tenant, so that only its own flood gets it refused
	AbandonAfter Duration `toml:"abandon_after,omitempty"` // a coflow that shows no life for this long fails
	KeepEnded    Duration `toml:"keep_ended,omitempty"`    // an ended coflow stays visible for this long
}

// History says where a coordinator keeps the records of ended coflows, and how many. A zero leaves the default.
type History struct {
	Dir          string   `toml:"dir,omitempty"`
	KeepFor      Duration `toml:"keep_for,omitempty"`
	MaxMegabytes int      `toml:"max_megabytes,omitempty"`
}

func (h History) check() error {
	const longest, largest = Duration(10 * 365 * 24 * time.Hour), 100_000
	if h.KeepFor != 0 && (h.KeepFor < Duration(time.Minute) || h.KeepFor > longest) {
		return fmt.Errorf("keep_for is %v: give from 1m to %v", time.Duration(h.KeepFor), time.Duration(longest))
	}
	if h.MaxMegabytes != 0 && (h.MaxMegabytes < 2 || h.MaxMegabytes > largest) {
		return fmt.Errorf("max_megabytes is %d: give from 2 to %d", h.MaxMegabytes, largest)
	}
	return nil
}

// A Coordinator is one member. Its addresses are those that others dial; the Listen ones, if set, are what it binds.
type Coordinator struct {
	Name         string `toml:"name"`
	API          string `toml:"api"`
	Raft         string `toml:"raft"`
	Agents       string `toml:"agents"`
	ListenAPI    string `toml:"listen_api,omitempty"`
	ListenRaft   string `toml:"listen_raft,omitempty"`
	ListenAgents string `toml:"listen_agents,omitempty"`
	// Metrics serves metrics and health checks. That gain was not measured. It is off because the listener asks for no
	// credentials, and a leader's metrics name tenants. Set it where Prometheus or a health probe is to ask. See
	// journal/decisions/seeing-it.md.
	Metrics string `toml:"listen_metrics,omitempty"`
}

// A Host is one agent's machine. Other agents dial Address; Listen, if set, is what it binds.
type Host struct {
	Name     string      `toml:"name"`
	Number   coflow.Host `toml:"number"`
	Address  string      `toml:"address"`
	Capacity Rate        `toml:"capacity"` // of each port, in payload
	Listen   string      `toml:"listen,omitempty"`
	// Metrics serves metrics and health checks. That gain was not measured. It is off because the listener asks for no
	// credentials. Set it where Prometheus or a health probe is to ask. See journal/decisions/seeing-it.md.
	Metrics   string `toml:"listen_metrics,omitempty"`
	TunnelAPI string `toml:"listen_tunnel_api,omitempty"` // on loopback
}

// A Tenant is a team. Zero limits leave the registry's default.
type Tenant struct {
	Name      string            `toml:"name"`
	Weight    float64           `toml:"weight"`
	Min       PortRate          `toml:"min,omitempty"`
	Cap       PortRate          `toml:"cap,omitempty"`
	MaxActive int               `toml:"max_active,omitempty"`
	MaxQueued int               `toml:"max_queued,omitempty"`
	Tokens    []trust.TokenHash `toml:"token_hashes"`
}

// Bounds are its minimum and its cap.
func (t Tenant) Bounds() coflow.Bounds {
	return coflow.Bounds{Min: coflow.PortRate(t.Min), Cap: coflow.PortRate(t.Cap)}
}

// Default is a cluster with every default, and as yet no nodes or tenants.
func Default(name string) *Cluster {
	return &Cluster{
		Name:     name,
		Paths:    Paths{Credentials: ".", Data: "data", Socket: "agent.sock"},
		Settings: SettingsOf(coflow.DefaultSettings()),
	}
}

// Read reads and checks a file.
func Read(path string) (*Cluster, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%w: pass --config, or write a configuration with `shufflefair init`", err)
	}
	c, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Load is Read, with relative paths anchored at the file's directory.
func Load(path string) (*Cluster, error) {
	c, err := Read(path)
	if err != nil {
		return nil, err
	}
	for _, p := range []*string{&c.Paths.Credentials, &c.Paths.Data, &c.Paths.Socket, &c.History.Dir} {
		if !filepath.IsAbs(*p) && (*p != "" || p != &c.History.Dir) {
			*p = filepath.Join(filepath.Dir(path), *p)
		}
	}
	return c, nil
}

// ForJoiningHost returns the configuration of a host that joins. It lists no other host, since the leader will send those.
func (c *Cluster) ForJoiningHost(self Host, settings coflow.Settings) *Cluster {
	own := Default(c.Name)
	own.Follow(Default(c.Name), c)
	own.Settings = SettingsOf(settings)
	own.Hosts = []Host{self}
	own.Settings.Mode = 0 // An agent takes its mode only from the coordinators.
	return own
}

// Text checks the cluster and encodes it as TOML.
func (c *Cluster) Text() ([]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return toml.Marshal(c)
}

// Write saves the cluster's Text.
func (c *Cluster) Write(path string) error {
	text, err := c.Text()
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// CodePoints returns the DSCP of a cluster that is valid.
func (c *Cluster) CodePoints() coflow.DSCP {
	dscp, _ := coflow.ParseDSCP(c.DSCP)
	return dscp
}

// APIAddresses lists where clients reach the coordinators.
func (c *Cluster) APIAddresses() []string {
	addresses := make([]string, len(c.Coordinators))
	for i, member := range c.Coordinators {
		addresses[i] = member.API
	}
	return addresses
}

// AgentsAddresses lists where agents reach the coordinators.
func (c *Cluster) AgentsAddresses() (addresses []string) {
	for _, member := range c.Coordinators {
		addresses = append(addresses, member.Agents)
	}
	return addresses
}
