package config

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The defaults of InPlace.
const (
	DefaultPins      = "/sys/fs/bpf/shufflefair"
	DefaultProbePort = 7407
)

// The values of InPlace.PodTenant.
const (
	ByNamespace      = "namespace"
	ByServiceAccount = "service-account" // Its name is NAMESPACE/ACCOUNT.
	ByLabel          = "label:"          // The label's key follows.
)

// InPlace lets agents schedule programs' own connections. It is off while it lists no interface.
type InPlace struct {
	// Interfaces spares connections a tunnel's copies, and lets them outlive their agent: at 25 Gbps two agents used 1.4 cores,
	// against over 9 for tunnels (docs/performance.md). It is off because it loads BPF programs, which needs three capabilities
	// and Linux 6.1. Turn it on where hosts have both, and jobs use TCP. See journal/decisions/in-place.md.
	Interfaces []string `toml:"interfaces,omitempty"`
	Pins       string   `toml:"pins,omitempty"`       // a directory on a BPF file system
	ProbePort  uint16   `toml:"probe_port,omitempty"` // where `shufflefair doctor` on other hosts connects

	// ClockedFlows has no effect. Files of 0.4.0 may have it, and must still load. See journal/decisions/the-clock-ranks-no-more.md.
	ClockedFlows int `toml:"clocked_flows,omitempty"`

	// Pods is a pattern for the files of network namespaces, such as "/run/netns/*". Their connections are scheduled like the
	// host's own. It is off because entering them takes CAP_SYS_ADMIN. Turn it on where jobs run in containers with addresses
	// of their own, as the Helm chart does. See journal/decisions/pods.md.
	Pods string `toml:"pods,omitempty"`
	// PodTenant has the agent ask Kubernetes whose a pod's unclaimed connections are. It is off because only an agent that runs
	// in a pod itself can ask. The Helm chart turns it on. PodTenants maps the names that are not a tenant's own.
	PodTenant  string            `toml:"pod_tenant,omitempty"`
	PodTenants map[string]string `toml:"pod_tenants,omitempty"`

	// A connection to one of these ports is scheduled even if nobody claims it. It belongs to the tenant that its cgroup
	// or else its Unix user maps to, or else to the default one.
	//
	// That protects the first tenant to adopt the scheduler: beside another's stock sort, the p95 of its queries was 3.1 times
	// better than with no scheduler, where earlier experiments had found them 54% slower. It is off because only the operator
	// knows the ports, and it delays short messages: 0.68 ms against 0.25 for 15 KB. List the shuffle ports of jobs that have
	// no plugin. See journal/decisions/no-way-around.md and journal/decisions/promises-in-place.md.
	UnclaimedPorts Ports             `toml:"unclaimed_ports,omitempty"`
	Cgroups        map[string]string `toml:"cgroups,omitempty"`
	Users          map[string]string `toml:"users,omitempty"`
	DefaultTenant  string            `toml:"default_tenant,omitempty"`

	// A connection with one of these servers, which have no agent, is scheduled by this host's alone, and belongs to a tenant by
	// the same rules. Beside one team's reads from an object store, another's queries then took 4 s and not 14. It is off
	// because only the operator knows the addresses. List every store that jobs read or write much of. See
	// journal/decisions/hosts-with-no-agent.md.
	External Destinations `toml:"external,omitempty"`
}

// PinsOf is where one host's agent pins its programs. Several agents may share a machine.
func (p InPlace) PinsOf(host string) string { return filepath.Join(cmp.Or(p.Pins, DefaultPins), host) }

// Probe is ProbePort or its default.
func (p InPlace) Probe() uint16 { return cmp.Or(p.ProbePort, DefaultProbePort) }

// CutUrgency reads what a user, a cgroup or a pod maps to: a tenant, perhaps with an urgency, as in "etl:background".
func CutUrgency(owner string) (tenant string, _ coflow.Urgency, _ error) {
	tenant, name, _ := strings.Cut(owner, ":")
	urgency, err := coflow.ParseUrgency(name)
	if err != nil {
		return tenant, urgency, fmt.Errorf("%q has an %w", owner, err)
	}
	return tenant, urgency, nil
}

// CheckCgroup says whether a key will do in a map of cgroups.
func CheckCgroup(pattern string) error {
	if _, err := filepath.Match(pattern, ""); err != nil || !filepath.IsAbs(pattern) || filepath.Clean(pattern) != pattern {
		return fmt.Errorf("cgroups has %q: give a path as in /proc/self/cgroup, or a pattern such as \"/system.slice/trino*\"", pattern)
	}
	return nil
}

func (p InPlace) check(tunnelPorts Ports) error {
	for pattern := range p.Cgroups {
		if err := CheckCgroup(pattern); err != nil {
			return err
		}
	}
	for _, owners := range []map[string]string{p.Cgroups, p.Users, p.PodTenants, {"": p.DefaultTenant}} {
		for _, owner := range owners {
			if _, _, err := CutUrgency(owner); err != nil {
				return err
			}
		}
	}
	if err := p.External.Check(); err != nil {
		return fmt.Errorf("external: %w", err)
	}
	_, badPattern := filepath.Match(p.Pods, "")
	switch catches := len(p.UnclaimedPorts) > 0; {
	case p.Pods != "" && (badPattern != nil || !filepath.IsAbs(p.Pods)):
		return errors.New(`pods must be a pattern for the files of network namespaces, such as "/run/netns/*"`)
	case p.PodTenant != "" && p.Pods == "":
		return errors.New("pod_tenant needs pods")
	case !slices.Contains([]string{"", ByNamespace, ByServiceAccount}, p.PodTenant) && (!strings.HasPrefix(p.PodTenant, ByLabel) || p.PodTenant == ByLabel):
		return fmt.Errorf(`pod_tenant is %q: use "namespace", "service-account" or "label:KEY"`, p.PodTenant)
	case p.Pods != "" && len(p.Interfaces) == 0:
		return errors.New("pods needs interfaces, for the host's own connections")
	case catches && p.DefaultTenant == "":
		return errors.New("unclaimed_ports needs a default_tenant, for the users that map to none")
	case len(p.External) > 0 && p.DefaultTenant == "":
		return errors.New("external needs a default_tenant, for the users that map to none")
	case len(p.Interfaces) > 0 && len(tunnelPorts) == 0 && !catches && len(p.External) == 0:
		return errors.New("no connection could be scheduled: list the servers' ports in tunnel_ports or unclaimed_ports")
	}
	return nil
}
