package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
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
	var o cluster.Options
	capacity, flags := config.Rate(1000*coflow.Mbps), cmd.Flags()
	flags.IntVar(&o.Hosts, "hosts", 4, "agents to start, named h0, h1 and so on")
	flags.IntVar(&o.Members, "members", 3, "coordinators to start")
	flags.Var(&capacity, "capacity", "of every port")
	var tunnelPorts config.Ports
	flags.Var(&tunnelPorts, "tunnel-ports", "the ports that tunnels may reach, such as 8080,7100-7199")
	tenants := flags.StringSlice("tenants", []string{cluster.DefaultTenant}, "tenants to make, each of weight 1")
	flags.StringVar(&o.Dir, "dir", "", "a new `directory` for credentials, disks and logs, which is kept (default: a temporary one)")
	flags.StringVar(&o.Record, "record", "", "have the agents record their gates in this `directory`, for bench run --attach")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Hosts < 1 || o.Members != 1 && o.Members != 3 && o.Members != 5 {
			return badInputf("give at least 1 host, and 1, 3 or 5 members")
		}
		o.Capacity = coflow.Rate(capacity)
		o.Edit = func(c *config.Cluster) { c.TunnelPorts = tunnelPorts }
		for _, name := range *tenants {
			o.Tenants = append(o.Tenants, config.Tenant{Name: name, Weight: 1})
		}
		c, err := cluster.Start(cmd.Context(), o)
		if err != nil {
			return err
		}
		d := describeDev(c)
		if err := emit(cmd, d, d.print); err != nil {
			return errors.Join(err, c.Close())
		}
		for warned := false; ; {
			select {
			case <-cmd.Context().Done():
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
}

func describeDev(c *cluster.Cluster) devCluster {
	d := devCluster{Config: c.Layout.File(), CA: c.Layout.CA(), Token: c.Layout.TenantToken(c.Config.Tenants[0].Name), AdminToken: c.Layout.AdminToken()}
	for m, member := range c.Config.Coordinators {
		d.Coordinators = append(d.Coordinators, devNode{member.Name, c.MemberPID(m), member.API})
	}
	for h, host := range c.Config.Hosts {
		d.Hosts = append(d.Hosts, devNode{host.Name, c.AgentPID(h), c.Socket(h)})
	}
	return d
}

func (d devCluster) print(w io.Writer) {
	const most = 8
	t := newTable(w, "node", "pid", "reach it at")
	for _, node := range append(d.Coordinators, d.Hosts[:min(most, len(d.Hosts))]...) {
		t.row(node.Name, node.PID, node.Address)
	}
	t.flush()
	if len(d.Hosts) > most {
		fmt.Fprintf(w, "and %d more hosts\n", len(d.Hosts)-most)
	}
	from, to := d.Hosts[0], d.Hosts[min(1, len(d.Hosts)-1)]
	fmt.Fprintf(w, `
The cluster is up, with its logs under %s. Ctrl-C stops it. In another terminal:

  export SHUFFLEFAIR_CONFIG=%s SHUFFLEFAIR_TOKEN_FILE=%s
  shufflefair status
  shufflefair recv --coflow hello --agent %s &
  echo 'Hello!' | shufflefair send --coflow hello --seal --to %s --agent %s

`, filepath.Dir(d.Config), d.Config, d.Token, to.Address, to.Name, from.Address)
}
