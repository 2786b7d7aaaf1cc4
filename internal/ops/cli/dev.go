package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/web"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/sample"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func init() { register("", newDevCommand) }

func newDevCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "dev",
		GroupID: groupStart,
		Short:   "Run a cluster on this machine until Ctrl-C",
		Long: `Run three coordinators and some agents on this machine, each in its own process, with fresh credentials.
They all stop when this command does, even if it is killed.`,
		Args: cobra.NoArgs,
	}
	o := cluster.Options{Metrics: true}
	capacity := config.Rate(1000 * coflow.Mbps)
	flags := cmd.Flags()
	flags.IntVar(&o.Hosts, "hosts", 4, "agents to start, named h0, h1 and so on")
	flags.IntVar(&o.Members, "members", 3, "coordinators to start")
	flags.Var(&capacity, "capacity", "of every port")
	var tunnelPorts config.Ports
	flags.Var(&tunnelPorts, "tunnel-ports", "the ports that tunnels may reach, such as 8080,7100-7199")
	tenants := flags.StringSlice("tenants", []string{cluster.DefaultTenant}, "tenants to make, each of weight 1")
	flags.StringVar(&o.Dir, "dir", "", "a new `directory` for credentials, disks and logs, which is kept (default: a temporary one)")
	flags.StringVar(&o.Record, "record", "", "have the agents record their gates in this `directory`, for bench run --attach")
	// This gives the dashboard something to show. It is off because the load would compete with the user's own flows. Turn it
	// on for a first look. No gain was measured, and no journal entry covers it.
	load := flags.Bool("load", false, "run a sample load to watch; unless told otherwise, for three tenants on ports of 100Mbps")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Hosts < 1 || o.Members != 1 && o.Members != 3 && o.Members != 5 {
			return badInputf("give at least 1 host, and 1, 3 or 5 members")
		}
		if *load && !flags.Changed("capacity") {
			capacity = config.Rate(100 * coflow.Mbps)
		}
		o.Capacity = coflow.Rate(capacity)
		if *load {
			o.Settings = sample.Settings(o.Capacity)
		}
		o.Edit = func(c *config.Cluster) { c.TunnelPorts = tunnelPorts }
		for _, name := range *tenants {
			o.Tenants = append(o.Tenants, config.Tenant{Name: name, Weight: 1})
		}
		if *load && !flags.Changed("tenants") {
			o.Tenants = sample.Tenants()
		}
		c, err := cluster.Start(cmd.Context(), o)
		if err != nil {
			return err
		}
		relay, err := web.NewRelay("127.0.0.1:0", c.Admin.Insight())
		if err != nil {
			return errors.Join(err, c.Close())
		}
		defer relay.Close()
		d := describeDev(c, relay.URL)
		if err := emit(cmd, d, d.print); err != nil {
			return errors.Join(err, c.Close())
		}
		var playing sync.WaitGroup
		if *load {
			playing.Go(func() { sample.Play(cmd.Context(), c) })
		}
		for warned := false; ; {
			select {
			case <-cmd.Context().Done():
				playing.Wait()
				return c.Close()
			case <-time.After(time.Second):
			}
			// The rest go on, since killing a node is one of the things to try.
			if err := c.Err(); err != nil && !warned {
				fmt.Fprintln(cmd.ErrOrStderr(), err)
				warned = true
			}
		}
	}
	return cmd
}

type devCluster struct {
	Dashboard    string    `json:"dashboard"`
	Config       string    `json:"config"`
	CA           string    `json:"ca"`
	Token        string    `json:"token_file"`
	AdminToken   string    `json:"admin_token_file"`
	Coordinators []devNode `json:"coordinators"`
	Hosts        []devNode `json:"hosts"`
}

type devNode struct {
	Name    string `json:"name"`
	PID     int    `json:"pid"`
	Address string `json:"address"` // at which clients reach it
	Metrics string `json:"metrics"`
}

func describeDev(c *cluster.Cluster, dashboard string) devCluster {
	d := devCluster{Config: c.Layout.File(), CA: c.Layout.CA(), Token: c.Layout.TenantToken(c.Config.Tenants[0].Name), AdminToken: c.Layout.AdminToken()}
	d.Dashboard = dashboard
	for m, member := range c.Config.Coordinators {
		d.Coordinators = append(d.Coordinators, devNode{member.Name, c.MemberPID(m), member.API, member.Metrics})
	}
	for h, host := range c.Config.Hosts {
		d.Hosts = append(d.Hosts, devNode{host.Name, c.AgentPID(h), c.Socket(h), host.Metrics})
	}
	return d
}

func (d devCluster) print(w io.Writer) {
	const most = 8
	t := newTable(w, "node", "pid", "reach it at", "metrics")
	for _, node := range append(d.Coordinators, d.Hosts[:min(most, len(d.Hosts))]...) {
		t.row(node.Name, node.PID, node.Address, "http://"+node.Metrics+"/metrics")
	}
	t.flush()
	if len(d.Hosts) > most {
		fmt.Fprintf(w, "and %d more hosts\n", len(d.Hosts)-most)
	}
	from := d.Hosts[0]
	to := d.Hosts[min(1, len(d.Hosts)-1)]
	fmt.Fprintf(w, `
The cluster is up, with its logs under %s. Ctrl-C stops it. Its dashboard is at

  %s

In another terminal:

  export SHUFFLEFAIR_CONFIG=%s SHUFFLEFAIR_TOKEN_FILE=%s
  shufflefair status
  shufflefair recv --coflow hello --agent %s &
  shufflefair send --coflow hello --seal --to %s --agent %s -- echo 'Hello!'

`, filepath.Dir(d.Config), d.Dashboard, shellWord(d.Config), shellWord(d.Token), shellWord(to.Address), to.Name, shellWord(from.Address))
}
