package cli

import (
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

func init() { register("", newInitCommand) }

// The default TCP ports. A coordinator also uses the two ports after its API's.
const (
	defaultAPIPort   = 7400
	defaultAgentPort = machine.AgentPort
)

type initOptions struct {
	name, from, mode             string
	coordinators, hosts, tenants []string
	capacity                     config.Rate
	tunnelPorts                  config.Ports
	singleUser                   bool
}

func newInitCommand() *cobra.Command {
	o := initOptions{capacity: config.Mbps(10_000)}
	cmd := &cobra.Command{
		Use:     "init DIR",
		GroupID: groupOperate,
		Short:   "Write the certificates, tokens and configuration of a new cluster",
		Long: `Init writes all that a new cluster needs into DIR, with a directory for each machine that holds only its own secrets.

A coordinator takes three ports: clients use the one given (7400), other coordinators the next, and agents the one after.
An agent takes one (7403). More hosts can join later, with 'shufflefair join'.

All tokens are new. No token whose hash is in the file of --from works in the new cluster.`,
		Example: `  shufflefair init cluster --cluster prod --capacity 25Gbps \
    --coordinator c1=10.0.0.1,c2=10.0.0.2,c3=10.0.0.3 --host h1=10.0.1.1,h2=10.0.1.2 --tenant etl=2,adhoc=1`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, err := o.cluster()
			if err != nil {
				return badInput(err)
			}
			if _, err := config.Init(args[0], cluster); err != nil {
				return badInput(err)
			}
			if err := durable.SyncTree(args[0]); err != nil {
				return err
			}
			return say(cmd, func(w io.Writer) { describeLayout(w, config.Layout(args[0])) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.name, "cluster", "shufflefair", "the cluster's `name`")
	flags.StringSliceVar(&o.coordinators, "coordinator", []string{"c0=127.0.0.1"}, "coordinators, as `NAME=HOST[:PORT]`")
	flags.StringSliceVar(&o.hosts, "host", nil, "hosts that run an agent, as `NAME=HOST[:PORT]`")
	flags.StringSliceVar(&o.tenants, "tenant", []string{"default"}, "tenants, as `NAME[=WEIGHT]`")
	flags.Var(&o.capacity, "capacity", "the payload that each host can send, and receive")
	flags.Var(&o.tunnelPorts, "tunnel-ports", "the ports that tunnels may reach; for Spark, 7100-7199,7337")
	flags.BoolVar(&o.singleUser, "single-user", false, "no host has a user whom you distrust, so agents without CAP_NET_ADMIN may open tunnels")
	flags.StringVar(&o.mode, "mode", "", "observe, to start by holding nothing back (default enforce)")
	flags.StringVar(&o.from, "from", "", "describe the cluster with this configuration `file`, and not with flags")
	for _, name := range []string{"cluster", "coordinator", "host", "tenant", "capacity", "tunnel-ports", "single-user", "mode"} {
		cmd.MarkFlagsMutuallyExclusive("from", name)
	}
	return cmd
}

func (o initOptions) cluster() (*config.Cluster, error) {
	if o.from != "" {
		return config.Read(o.from)
	}
	c := config.Default(o.name)
	c.TunnelPorts, c.SingleUser = o.tunnelPorts, o.singleUser
	if o.mode != "" {
		err := c.Settings.Mode.UnmarshalText([]byte(o.mode))
		if err != nil {
			return nil, err
		}
	}
	for _, text := range o.coordinators {
		name, address, _ := strings.Cut(text, "=")
		c.Coordinators = append(c.Coordinators, config.Coordinator{
			Name:   name,
			API:    withPort(address, defaultAPIPort, 0),
			Raft:   withPort(address, defaultAPIPort, 1),
			Agents: withPort(address, defaultAPIPort, 2),
		})
	}
	for i, text := range o.hosts {
		name, address, _ := strings.Cut(text, "=")
		c.Hosts = append(c.Hosts, config.Host{Name: name, Number: coflow.Host(i), Address: withPort(address, defaultAgentPort, 0), Capacity: o.capacity})
	}
	for _, text := range o.tenants {
		tenant := config.Tenant{Name: text, Weight: 1}
		if name, weight, weighed := strings.Cut(text, "="); weighed {
			n, err := strconv.ParseFloat(weight, 64)
			if err != nil {
				return nil, fmt.Errorf("--tenant %s: the weight must be a number, as in %s=2", text, name)
			}
			tenant = config.Tenant{Name: name, Weight: n}
		}
		c.Tenants = append(c.Tenants, tenant)
	}
	return c, nil
}

// withPort adds offset to the port of address, or to preset if it has none. An address that cannot be parsed is left
// as it is, for validation to refuse.
func withPort(address string, preset, offset int) string {
	host, digits, err := net.SplitHostPort(address)
	if err != nil {
		return net.JoinHostPort(strings.Trim(address, "[]"), strconv.Itoa(preset+offset))
	}
	port, err := strconv.Atoi(digits)
	if err != nil {
		return address
	}
	return net.JoinHostPort(host, strconv.Itoa(port+offset))
}

func describeLayout(w io.Writer, l config.Layout) {
	t := newTable(w, "wrote", "for")
	t.row(l.File(), "everyone; it holds no secret")
	t.row(l.CA(), "clients, to recognise the coordinators")
	t.row(l.AdminToken(), "you alone")
	t.row(l.TenantToken("NAME"), "that tenant alone")
	t.row(l.Coordinator("NAME"), "that machine alone, to run 'shufflefair coordinator'")
	t.row(l.Host("NAME"), "that machine alone, to run 'shufflefair agent'")
	t.flush()
	fmt.Fprintf(w, "\nCopy each machine's directory to %s there, following links (scp -r, or cp -rL).\n", config.DefaultDir)
}
