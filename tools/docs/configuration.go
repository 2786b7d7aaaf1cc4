package main

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/ops/config"
)

const configurationIntroduction = `# Configuration

Every node reads the same TOML file, which is ` + "`" + config.DefaultFile + "`" + ` unless ` + "`--config`" + ` names another.
A node finds its own entry by the name in its certificate. The file holds no secret, and ` + "`shufflefair init`" + ` writes it.
An unknown key or a bad value stops the daemon with exit code 2.

A flag overrides an environment variable, which overrides the file.
`

const seedsOnly = " Only a new cluster reads this table. After that the coordinators hold these values, and you [change them live](../operations.md#changing-settings)."

// meanings explains each key and each table, by its path in the file. The keys themselves, their types and the defaults
// in config.Default come from the code, and configurationPage fails if the two disagree.
var meanings = map[string]string{
	"cluster":            "The cluster's name, which is also in every certificate.",
	"encrypt_payload":    "Whether to encrypt payload between agents. A link is encrypted if either end asks for it. Links are always authenticated.",
	"tunnel_ports":       "The TCP ports on a host that [tunnels](../tunnels.md) and connections in place may reach, such as `['7337', '40000-40100']`.",
	"dscp":               "Two code points, such as `[10, 8]`, that mark the packets of medium and of large coflows for [switches](../operations.md#racks).",
	"max_tunnels":        "How many tunnel ports, outgoing connections and incoming connections one tenant may have on a host. Each limit is 8,192 if this is unset.",
	"single_user":        "Whether the host has no user who is distrusted. An agent without `CAP_NET_ADMIN` [may need this](../tunnels.md#for-the-operator) to open tunnels.",
	"admin_token_hashes": "The hashes of the administrators' tokens. Only a new cluster reads them.",

	"paths":             "These say where a node keeps its files. A relative path starts from the configuration file's directory.",
	"paths.credentials": "The directory with the node's key and certificates.",
	"paths.data":        "The directory for a coordinator's log, or for an agent's saved state.",
	"paths.socket":      "The Unix socket at which jobs reach the agent.",

	"settings":           "These are the scheduler's settings." + seedsOnly,
	"settings.mode":      "`enforce`, or `observe` to count traffic and hold nothing back. A cluster enforces if this is unset.",
	"settings.policy":    "`default`, or one of the [baselines](../glossary.md#baselines).",
	"settings.slice":     "The part of every port that is reserved for tenants' shares, from 0.01 to 0.4.",
	"settings.lease":     "How long a lease is valid, from 1 s to 1 minute.",
	"settings.share_lag": "How far a tenant may fall behind its weighted share, in time of a port, before its large coflows go first. From 100 ms to 1 hour, or 0 for 1 s.",
	"settings.scale":     "Divides the queues' thresholds, for experiments on slow links.",

	"admission":               "These limit the coflows of the whole cluster. [Admission](bounds.md#admission) gives the defaults." + seedsOnly,
	"admission.max_active":    "How many coflows may be active in the cluster.",
	"admission.max_queued":    "How many coflows of each tenant may wait for admission.",
	"admission.abandon_after": "How long a coflow may be idle before it fails.",
	"admission.keep_ended":    "How long a coflow stays visible after it has ended.",

	"history":               "These say how each coordinator keeps [the records of ended coflows](../history.md). A change takes a restart.",
	"history.dir":           "The directory, whose parent must exist. It is `history` in `paths.data` if unset. No two coordinators may share one.",
	"history.keep_for":      "How long a record is kept, from 1 minute to 10 years. It is `168h` if unset.",
	"history.max_megabytes": "The most that the records may take, from 2 to 100,000. It is 8,000 if unset, which holds some 18 million.",

	"in_place":                 "These let agents [schedule programs' own connections](../in-place.md).",
	"in_place.interfaces":      "The network interfaces on which to do so, such as `['eth0']`. The feature is off while the list is empty.",
	"in_place.pins":            "The directory on a BPF file system that keeps the kernel's programs. It is `" + config.DefaultPins + "` if unset.",
	"in_place.probe_port":      fmt.Sprintf("The TCP port to which `doctor` connects from other hosts. It is %d if unset.", config.DefaultProbePort),
	"in_place.clocked_flows":   "It has no effect, and may be deleted.",
	"in_place.pods":            "A pattern for the files of [pods' network namespaces](../in-place.md#pods), such as `/run/netns/*`. Pods are left alone if it is unset.",
	"in_place.pod_tenant":      "What names the tenant of a pod's unclaimed connections: `namespace`, `service-account` or `label:KEY`. If it is unset, their Unix user does.",
	"in_place.pod_tenants":     "The tenant for each such name that is not a tenant's own. A service account is written `NAMESPACE/ACCOUNT`.",
	"in_place.external":        "The servers with no agent whose connections this host schedules alone, such as `10.9.0.0/16:443`.",
	"in_place.unclaimed_ports": "The TCP ports on which connections are scheduled even if no program claims them.",
	"in_place.cgroups":         "The tenant of the unclaimed connections of each cgroup and those below it, by a path or pattern in cgroup v2. The longest wins, and goes before `users`.",
	"in_place.users":           "The tenant of each Unix user's unclaimed connections, by the user's name or number. Here and in the other maps, a tenant may have an urgency, as in `etl:background`.",
	"in_place.default_tenant":  "The tenant of all other users' unclaimed connections.",

	"coordinators":                "There is one entry for each coordinator.",
	"coordinators.name":           "The coordinator's name, as in its certificate.",
	"coordinators.api":            "The address that clients dial.",
	"coordinators.raft":           "The address that other coordinators dial.",
	"coordinators.agents":         "The address that agents dial.",
	"coordinators.listen_api":     "The address to bind for clients, if it differs from `api`, as it may behind NAT.",
	"coordinators.listen_raft":    "The address to bind for other coordinators, if it differs from `raft`.",
	"coordinators.listen_agents":  "The address to bind for agents, if it differs from `agents`.",
	"coordinators.listen_metrics": metricsAddress,

	"tenants":              "There is one entry for each tenant." + seedsOnly,
	"tenants.name":         "The tenant's name. One like `data/etl` makes it a team of the department `data`, which must be listed too.",
	"tenants.weight":       "The tenant's weight, which sets its share of a contended port and of the slice. Only the ratios of weights matter.",
	"tenants.min":          "What it is promised on each port, like `5Gbps` or `20%`.",
	"tenants.cap":          "The most that it gets on each port, like `10Gbps` or `40%`.",
	"tenants.max_active":   "How many of the tenant's coflows may be active.",
	"tenants.max_queued":   "How many of the tenant's coflows may wait for admission.",
	"tenants.token_hashes": "The hashes of the tenant's tokens.",

	"hosts":                   "There is one entry for each host. An agent needs only its own, and learns of the others from the leader.",
	"hosts.name":              "The host's name, as in its certificate.",
	"hosts.number":            "A number that no other host has.",
	"hosts.address":           "The address that other agents dial.",
	"hosts.capacity":          "The rate of payload that each of the host's two ports may carry, such as `25Gbps`. Once the cluster runs, change it with `shufflefair host set`.",
	"hosts.listen":            "The address to bind for other agents, if it differs from `address`.",
	"hosts.listen_metrics":    metricsAddress,
	"hosts.listen_tunnel_api": "The loopback address at which programs ask for tunnels. It is `127.0.0.1:7404` if unset.",
}

const metricsAddress = "The address for [metrics](metrics.md) and health checks, which need no credentials. Any but a loopback address needs `--insecure-listen`."

func configurationPage() (string, error) {
	p := keyWriter{unused: maps.Clone(meanings)}
	p.WriteString(configurationIntroduction + "\n## Top level\n")
	p.table("", reflect.ValueOf(*config.Default("")))
	if len(p.unexplained)+len(p.unused) > 0 {
		return "", fmt.Errorf("in tools/docs/configuration.go, explain the new keys %v and remove the old keys %v", p.unexplained, slices.Sorted(maps.Keys(p.unused)))
	}
	return p.String(), nil
}

// A keyWriter writes the page, and notes where the keys in the code and those in meanings differ.
type keyWriter struct {
	strings.Builder
	unused      map[string]string
	unexplained []string
}

func (p *keyWriter) meaning(path string) string {
	if meanings[path] == "" {
		p.unexplained = append(p.unexplained, path)
	}
	delete(p.unused, path)
	return meanings[path]
}

// table writes the plain keys of one TOML table, and then a section for each table inside it.
func (p *keyWriter) table(prefix string, defaults reflect.Value) {
	p.WriteString("\n| key | default | meaning |\n| --- | --- | --- |\n")
	var sections []func()
	for field, value := range defaults.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		heading := "[" + key + "]"
		if field.Type.Kind() == reflect.Slice && isTable(field.Type.Elem()) {
			heading = "[" + heading + "]"
			value = reflect.Zero(field.Type.Elem())
		}
		if isTable(value.Type()) {
			sections = append(sections, func() {
				fmt.Fprintf(p, "\n## `%s`\n\n%s\n", heading, p.meaning(prefix+key))
				p.table(prefix+key+".", value)
			})
			continue
		}
		fmt.Fprintf(p, "| `%s` | %s | %s |\n", key, defaultOf(value), p.meaning(prefix+key))
	}
	for _, write := range sections {
		write()
	}
}

func isTable(t reflect.Type) bool {
	return t.Kind() == reflect.Struct && t.NumField() > 0 && t.Field(0).Tag.Get("toml") != ""
}

func defaultOf(value reflect.Value) string {
	if value.IsZero() && value.Kind() != reflect.Bool && value.Type() != reflect.TypeFor[config.Policy]() {
		return ""
	}
	if marshaler, ok := value.Interface().(interface{ MarshalText() ([]byte, error) }); ok {
		text, _ := marshaler.MarshalText()
		return "`" + string(text) + "`"
	}
	return fmt.Sprintf("`%v`", value)
}
