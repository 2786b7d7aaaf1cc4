package cli

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "host", GroupID: groupOperate, Short: "List hosts, set their capacity, mode and rack, and drain them",
			Long: "Each command takes any number of names, or of patterns such as 'rack3-*', and changes all of those hosts or none."}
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
		status, err := atLeader(c).GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: true})
		return status, func(w io.Writer) { showHosts(w, status.Hosts...) }, err
	})
}

// hostsCommand is an adminCommand on the hosts that its arguments name. It prints the hosts that act returns.
func hostsCommand(cmd *cobra.Command, act func(ctx context.Context, c *client.Client, names []string) ([]*apiv1.Host, error)) *cobra.Command {
	cmd.Args = cobra.MinimumNArgs(1)
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		names, err := expandNames(ctx, c, args)
		if err != nil {
			return nil, nil, err
		}
		hosts, err := act(ctx, c, names)
		if err != nil {
			return nil, nil, err
		}
		var answer proto.Message = &apiv1.HostList{Hosts: hosts}
		if len(args) == 1 && !isPattern(args[0]) {
			answer = hosts[0]
		}
		return answer, func(w io.Writer) { showHosts(w, hosts...) }, nil
	})
}

func isPattern(text string) bool { return strings.ContainsAny(text, "*?[") }

// expandNames replaces each pattern with the names that match it, of which there must be some.
func expandNames(ctx context.Context, c *client.Client, args []string) (names []string, err error) {
	var status *apiv1.GetStatusResponse
	if slices.ContainsFunc(args, isPattern) {
		if status, err = atLeader(c).GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: true}); err != nil {
			return nil, err
		}
	}
	for _, arg := range args {
		if !isPattern(arg) {
			names = append(names, arg)
			continue
		}
		before := len(names)
		for _, h := range status.Hosts {
			if matches, _ := path.Match(arg, h.Name); matches {
				names = append(names, h.Name)
			}
		}
		if len(names) == before {
			return nil, badInputf("no host matches %q: 'shufflefair host list' shows them", arg)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func newHostSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set NAME...",
		Short:   "Change hosts' capacity, mode or rack; running coflows follow at once",
		Example: "  shufflefair host set h17 'rack3-*' --capacity 10Gbps\n  shufflefair host set 'rack3-*' --mode enforce",
	}
	var capacity config.Rate
	cmd.Flags().Var(&capacity, "capacity", "the payload that each can send, and receive, such as 25Gbps")
	mode := cmd.Flags().String("mode", "", "enforce, or observe to hold nothing back; until 'settings --mode' is next given")
	rack := cmd.Flags().String("rack", "", "the `name` of their rack, or '' for none")
	cmd.MarkFlagsOneRequired("capacity", "mode", "rack")
	return hostsCommand(cmd, func(ctx context.Context, c *client.Client, names []string) ([]*apiv1.Host, error) {
		return changeHosts(ctx, c, names, &apiv1.PutHostRequest{
			CapacityMbps: ifGiven(cmd, "capacity", capacity.Mbps()), Mode: ifGiven(cmd, "mode", *mode), Rack: ifGiven(cmd, "rack", *rack),
		})
	})
}

func newHostDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Refuse new flows on hosts, and let those that are open finish",
		Long: `Drain prepares hosts for a reboot, a long stop of their agents, or their removal. Streams and claimed connections outlast
an agent's restart with no drain, but tunnels and that host's blocks break. A host stays drained until 'shufflefair host resume'.

While an agent is stopped, its host's connections in place run at the floor. With --release, those that nobody claims
run unscheduled instead, at both ends and from now on.`,
		Example: "  shufflefair host drain h17 'rack3-*' --wait --timeout 1h\n  shufflefair host drain h17 --wait --release",
	}
	// This tells when a host can be stopped without failing a flow; that was not measured. It is off because a long flow may
	// hold it up for hours. Turn it on before maintenance. See journal/decisions/operating-it.md.
	wait := cmd.Flags().Bool("wait", false, "return only once none of them has an unfinished flow, or a burst of unclaimed traffic")
	// This keeps a host's servers at full speed without its agent, where the floor is 20% for a flow. It is off because their traffic then
	// crowds out other hosts' coflows. Turn it on if storage is on a listed port. See journal/decisions/inferred-coflows.md.
	release := cmd.Flags().Bool("release", false, "let the connections that nobody claims run unscheduled, also once the agent has stopped")
	return hostsCommand(cmd, func(ctx context.Context, c *client.Client, names []string) ([]*apiv1.Host, error) {
		hosts, err := changeHosts(ctx, c, names, &apiv1.PutHostRequest{Draining: new(true), Released: ifGiven(cmd, "release", *release)})
		if err == nil && *wait {
			return awaitDrained(ctx, c, names)
		}
		return hosts, err
	})
}

// awaitDrained returns once it has seen the hosts drained twice, so that a flow that was just opening is not missed.
// A host that the leader does not hear may still have flows, even once it has expired.
func awaitDrained(ctx context.Context, c *client.Client, names []string) ([]*apiv1.Host, error) {
	for wasDrained := false; ; {
		hosts, err := findHosts(ctx, c, names)
		if err != nil {
			return nil, err
		}
		pending := slices.IndexFunc(hosts, func(h *apiv1.Host) bool { return !h.Drained })
		if pending < 0 && wasDrained {
			return hosts, nil
		}
		wasDrained = pending < 0
		if !clock.Pause(ctx, 500*time.Millisecond) {
			return nil, whyNotDrained(hosts[max(pending, 0)])
		}
	}
}

func whyNotDrained(h *apiv1.Host) error {
	switch {
	case !h.Draining:
		return fmt.Errorf("%s has been resumed", h.Name)
	case !h.Live:
		return fmt.Errorf("the leader does not hear from %s, which may still have flows: if it is gone for good, remove it without waiting", h.Name)
	case h.Coflows == 0:
		return fmt.Errorf("%s has not yet confirmed its drain: raise --timeout", h.Name)
	}
	return fmt.Errorf("%s is draining, and still has %d coflows: raise --timeout, cancel them, or --release those that are inferred", h.Name, h.Coflows)
}

func newHostResumeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "resume NAME...", Short: "End hosts' drain"}
	return hostsCommand(cmd, func(ctx context.Context, c *client.Client, names []string) ([]*apiv1.Host, error) {
		return changeHosts(ctx, c, names, &apiv1.PutHostRequest{Draining: new(false)})
	})
}

func newHostRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME...", Short: "Remove hosts, after which their certificates are refused", Args: cobra.MinimumNArgs(1)}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		names, err := expandNames(ctx, c, args)
		if err != nil {
			return nil, nil, err
		}
		answer, err := c.Admin().RemoveHost(ctx, &apiv1.RemoveHostRequest{Name: names[0], MoreNames: names[1:]})
		return answer, func(w io.Writer) {
			for _, name := range names {
				fmt.Fprintf(w, "Removed host %s.\n", name)
			}
		}, err
	})
}

func changeHosts(ctx context.Context, c *client.Client, names []string, change *apiv1.PutHostRequest) ([]*apiv1.Host, error) {
	change.Name = names[0]
	change.MoreNames = names[1:]
	answer, err := c.Admin().PutHost(ctx, change)
	return append([]*apiv1.Host{answer.GetHost()}, answer.GetMoreHosts()...), err
}

// findHosts looks up hosts by their names, which must be sorted.
func findHosts(ctx context.Context, c *client.Client, names []string) ([]*apiv1.Host, error) {
	status, err := atLeader(c).GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: true})
	if err != nil {
		return nil, err
	}
	hosts := make([]*apiv1.Host, len(names))
	for _, h := range status.Hosts {
		if i, wanted := slices.BinarySearch(names, h.Name); wanted {
			hosts[i] = h
		}
	}
	if i := slices.Index(hosts, nil); i >= 0 {
		return nil, fmt.Errorf("host %s has been removed", names[i])
	}
	return hosts, nil
}

func showHosts(w io.Writer, hosts ...*apiv1.Host) {
	t := newTable(w, "host", "address", "capacity", "agent", "coflows", "version")
	for _, h := range hosts {
		state := "live"
		if h.Expired {
			state = "expired"
		} else if !h.Live {
			state = "absent"
		} else if h.AtFloor {
			state = "at the floor"
		}
		if h.Mode == coflow.Observe.String() {
			state += ", observing"
		}
		if h.Draining {
			state += ", draining"
		}
		if h.Released {
			state += ", released"
		}
		if h.Rack != "" {
			state += ", in rack " + h.Rack
		}
		t.row(h.Name, h.Address, config.Mbps(h.CapacityMbps), state, h.Coflows, h.Version)
	}
	t.flush()
}
