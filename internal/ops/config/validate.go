package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/machine"
)

// maxProblems keeps one mistake, repeated for thousands of hosts, from burying the others.
const maxProblems = 10

// Validate lists what is wrong with the cluster, if anything.
func (c *Cluster) Validate() error {
	v := validation{owners: map[string]string{}}
	v.note("cluster", trust.CheckName(c.Name))
	v.note("settings", c.Settings.Core().Validate())
	if a := c.Admission; a.MaxActive < 0 || a.MaxQueued < 0 {
		v.note("admission", errNegative)
	}
	v.note("admission abandon_after", registry.CheckTimeLimit(time.Duration(c.Admission.AbandonAfter)))
	v.note("admission keep_ended", registry.CheckTimeLimit(time.Duration(c.Admission.KeepEnded)))
	if _, err := coflow.ParseDSCP(c.DSCP); err != nil {
		v.note("dscp", err)
	}
	if c.MaxTunnels < 0 {
		v.note("max_tunnels", errNegative)
	}
	if len(c.Coordinators) == 0 {
		v.note("coordinators", errors.New("there are none: list 3 or 5, or 1 for a trial"))
	}
	v.note("history", c.History.check())
	v.note("in_place", c.InPlace.check(c.TunnelPorts))
	v.tokens("admin_token_hashes", c.AdminTokens)
	for _, member := range c.Coordinators {
		where := v.name("coordinator", member.Name)
		v.dialled(where+" api", member.API)
		v.dialled(where+" raft", member.Raft)
		v.dialled(where+" agents", member.Agents)
		v.bound(where, member.ListenAPI, member.ListenRaft, member.ListenAgents, member.Metrics)
	}
	for _, host := range c.Hosts {
		where := v.name("host", host.Name)
		v.unique(where, fmt.Sprint("number ", host.Number))
		if host.Number > coflow.MaxHost {
			v.note(where, fmt.Errorf("number is %d: set it to at most %d", host.Number, coflow.MaxHost))
		}
		v.dialled(where+" address", host.Address)
		v.bound(where, host.Listen, host.Metrics, host.TunnelAPI)
		v.note(where, host.Capacity.check())
	}
	var entries []coflow.TenantEntry
	for _, tenant := range c.Tenants {
		entries = append(entries, coflow.TenantEntry{Name: tenant.Name, Bounds: tenant.Bounds()})
		where := v.name("tenant", tenant.Name)
		if !(tenant.Weight >= 0.001 && tenant.Weight <= 1e6) {
			v.note(where, fmt.Errorf("weight is %g: set it between 0.001 and 1000000, or to 1 for an equal share", tenant.Weight))
		}
		if tenant.MaxActive < 0 || tenant.MaxQueued < 0 {
			v.note(where, errNegative)
		}
		v.tokens(where, tenant.Tokens)
	}
	v.note("tenants", coflow.CheckDepartments(entries))
	if len(c.Hosts) > 0 && len(v.problems) == 0 {
		slowest := slices.MinFunc(c.Hosts, func(a, b Host) int { return cmp.Compare(a.Capacity, b.Capacity) })
		v.note("tenants", c.Settings.Core().CheckBounds(entries, coflow.Rate(slowest.Capacity)))
	}
	return errors.Join(v.problems...)
}

var errNegative = errors.New("a limit is negative: set a positive one, or leave it out for the default")

type validation struct {
	problems []error
	owners   map[string]string // for each name, address or token, the first entry that had it
}

func (v *validation) note(where string, err error) {
	if err != nil && len(v.problems) < maxProblems {
		v.problems = append(v.problems, fmt.Errorf("%s: %w", where, err))
	}
}

func (v *validation) unique(where, thing string) {
	if owner, taken := v.owners[thing]; taken {
		v.note(where, fmt.Errorf("%s is taken by %s: give each its own", thing, owner))
		return
	}
	v.owners[thing] = where
}

func (v *validation) name(kind, name string) (where string) {
	where = fmt.Sprintf("%s %q", kind, name)
	if kind == "tenant" {
		v.note(kind, trust.CheckTenantName(name))
	} else {
		v.note(kind, trust.CheckName(name))
	}
	v.unique(where, "the name of "+where)
	return where
}

func (v *validation) tokens(where string, hashes []trust.TokenHash) {
	for _, hash := range hashes {
		v.unique(where, "token "+hash.ID())
	}
}

func (v *validation) dialled(where, address string) {
	if err := CheckAddress(address); err != nil {
		v.note(where, err)
		return
	}
	v.unique(where, machine.WithPort(address))
}

func (v *validation) bound(where string, addresses ...string) {
	for _, address := range addresses {
		if _, _, err := split(address); address != "" {
			v.note(where, err)
		}
	}
}

// CheckAddress says whether other machines could dial address.
func CheckAddress(address string) error {
	host, port, err := split(address)
	if ip, _ := machine.IP(host); err == nil && (host == "" || port == 0 || ip.IsUnspecified()) {
		return fmt.Errorf("others cannot dial %q: give a host and a port here, and put a wildcard in the matching listen setting", address)
	}
	return err
}

func split(address string) (host string, port uint64, err error) {
	host, digits, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.ParseUint(digits, 10, 16)
	}
	if err != nil {
		return "", 0, fmt.Errorf("%q is not an address: write it like node1.example.com:7400", address)
	}
	if _, isIP := machine.IP(host); !isIP && host != "" && (!dnsName.MatchString(host) || strings.Trim(host, "0123456789.") == "") {
		return "", 0, fmt.Errorf("%q is neither an IP address nor a DNS name: look for a space, a stray character or a wrong number", host)
	}
	return host, port, nil
}

var dnsName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)
