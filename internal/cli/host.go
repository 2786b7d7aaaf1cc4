package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "host", GroupID: groupOperate, Short: "List hosts, set their capacity, and drain them"}
	})
	register("host", newHostListCommand)
	register("host", newHostSetCommand)
	register("host", newHostDrainCommand)
	register("host", newHostResumeCommand)
	register("host", newHostRemoveCommand)
}

func newHostListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the hosts", Args: cobra.NoArgs}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		status, err := c.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: true})
		return status, func(w io.Writer) { showHosts(w, status.Hosts...) }, err
	})
}

func newHostSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set NAME",
		Short:   "Change a host's capacity; running coflows follow at once",
		Example: "  shufflefair host set h17 --capacity 10Gbps",
		Args:    cobra.ExactArgs(1),
	}
	var capacity config.Rate
	cmd.Flags().Var(&capacity, "capacity", "the payload that it can send, and receive, such as 25Gbps")
	_ = cmd.MarkFlagRequired("capacity") // it fails only for an unknown flag
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		host, err := changeHost(ctx, c, &apiv1.PutHostRequest{Name: args[0], CapacityMbps: new(capacity.Mbps())})
		return host, func(w io.Writer) { showHosts(w, host) }, err
	})
}

func newHostDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Refuse new flows on a host, and let those that are open finish",
		Long: `Drain prepares a host for leaving. A restart needs no drain, as flows resume where they stopped.
The host stays drained until 'shufflefair host resume'.`,
		Example: "  shufflefair host drain h17 --wait --timeout 1h",
		Args:    cobra.ExactArgs(1),
	}
	wait := cmd.Flags().Bool("wait", false, "return only once the host has no unfinished flow")
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		host, err := changeHost(ctx, c, &apiv1.PutHostRequest{Name: args[0], Draining: new(true)})
		if err == nil && *wait {
			host, err = awaitDrained(ctx, c, args[0])
		}
		return host, func(w io.Writer) { showHosts(w, host) }, err
	})
}

// awaitDrained wants to see the host idle twice, so that a flow whose report is still on its way is not missed.
func awaitDrained(ctx context.Context, c *client.Client, name string) (*apiv1.Host, error) {
	for wasIdle := false; ; {
		host, err := findHost(ctx, c, name)
		if err != nil {
			return nil, err
		}
		idle := host.Coflows == 0
		if idle && wasIdle {
			return host, nil
		}
		wasIdle = idle
		select {
		case <-time.After(500 * time.Millisecond):
		case <-ctx.Done():
			return nil, fmt.Errorf("%s is draining, and still has %d coflows: raise --timeout, or cancel them", name, host.Coflows)
		}
	}
}

func newHostResumeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "resume NAME", Short: "End a host's drain", Args: cobra.ExactArgs(1)}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		host, err := changeHost(ctx, c, &apiv1.PutHostRequest{Name: args[0], Draining: new(false)})
		return host, func(w io.Writer) { showHosts(w, host) }, err
	})
}

func newHostRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Remove a host, after which its certificate is refused", Args: cobra.ExactArgs(1)}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().RemoveHost(ctx, &apiv1.RemoveHostRequest{Name: args[0]})
		return answer, func(w io.Writer) { fmt.Fprintf(w, "Removed host %s.\n", args[0]) }, err
	})
}

func changeHost(ctx context.Context, c *client.Client, change *apiv1.PutHostRequest) (*apiv1.Host, error) {
	answer, err := c.Admin().PutHost(ctx, change)
	return answer.GetHost(), err
}

func findHost(ctx context.Context, c *client.Client, name string) (*apiv1.Host, error) {
	status, err := c.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: true})
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(status.Hosts, func(h *apiv1.Host) bool { return h.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("host %s has been removed", name)
	}
	return status.Hosts[i], nil
}

func showHosts(w io.Writer, hosts ...*apiv1.Host) {
	t := newTable(w, "host", "address", "capacity", "agent", "coflows", "version")
	for _, h := range hosts {
		state := "live"
		if !h.Live {
			state = "absent"
		} else if h.AtFloor {
			state = "at the floor"
		}
		if h.Draining {
			state += ", draining"
		}
		t.row(h.Name, h.Address, config.Mbps(h.CapacityMbps), state, h.Coflows, h.Version)
	}
	t.flush()
}
