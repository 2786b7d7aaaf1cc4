package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() { register("", newStatusCommand) }

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		GroupID: groupOperate,
		Short:   "Show the coordinators, hosts, tenants and coflows at a glance",
		Long: `Status describes the cluster. A tenant's token shows only that tenant's coflows.
It gives the policy and its slice, the nodes' versions, and how many hosts are live or at the floor.
With no leader, it shows what each coordinator says is wrong, and exits 1.`,
		Args: cobra.NoArgs,
	}
	// This shows each host's state. It is off because a large cluster has thousands. Turn it on to find one host. No gain was
	// measured, and no journal entry covers it.
	hosts := cmd.Flags().Bool("hosts", false, "list every host")
	return clusterCommand(cmd, 10*time.Second, func(ctx context.Context, c *client.Client, _ []string) error {
		status, err := c.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: *hosts})
		if err != nil {
			return err
		}
		if err := emitAnswer(cmd, status, func(w io.Writer) { showStatus(w, status) }); err != nil || status.Leader != "" {
			return err
		}
		return errors.New("the cluster has no leader: start a majority of its coordinators")
	})
}

func showStatus(w io.Writer, s *apiv1.GetStatusResponse) {
	if s.Leader != "" {
		t := newTable(w)
		t.row("leader", fmt.Sprintf("%s, in term %d", s.Leader, s.Term))
		t.row("policy", fmt.Sprintf("%s, with a slice of %.4g%%", s.Settings.GetPolicy(), 100*s.Settings.GetSlice()))
		hosts := fmt.Sprintf("%d of %d live, %d at the floor", s.HostsLive, s.HostsKnown, s.HostsAtFloor)
		if s.HostsExpired > 0 {
			hosts += fmt.Sprintf("; %d more have expired", s.HostsExpired)
		}
		t.row("hosts", hosts)
		t.row("version", describeVersions(s))
		if s.HostsObserving > 0 {
			t.row("observing", fmt.Sprintf("%d of %d hosts, on which %s are suspended", s.HostsObserving, s.HostsKnown, strings.Join(coflow.NeedEnforcement, ", ")))
		}
		if len(s.External) > 0 {
			t.row("external", config.FirstFew(s.External))
		}
		t.row("coflows", fmt.Sprintf("%d active, %d queued, %d lately ended", s.Coflows.GetActive(), s.Coflows.GetQueued(), s.Coflows.GetEnded()))
		t.flush()
		fmt.Fprintln(w)
	}
	showMembers(w, s.Members)
	if len(s.Tenants) > 0 {
		fmt.Fprintln(w)
		showTenants(w, s.Tenants...)
	}
	if len(s.Hosts) > 0 {
		fmt.Fprintln(w)
		showHosts(w, s.Hosts...)
	}
}

// describeVersions names the cluster's version and protocol. While versions are mixed, it counts the nodes of each.
func describeVersions(s *apiv1.GetStatusResponse) string {
	nodes := map[string]uint32{}
	maps.Copy(nodes, s.HostVersions)
	for _, m := range s.Members {
		if m.Version != "" {
			nodes[m.Version]++
		}
	}
	versions := slices.Sorted(maps.Keys(nodes))
	if len(versions) == 1 {
		return fmt.Sprintf("%s, in protocol %d", versions[0], s.Protocol)
	}
	for i, v := range versions {
		versions[i] = fmt.Sprintf("%d on %s", nodes[v], v)
	}
	return fmt.Sprintf("mixed (%s), in protocol %d", strings.Join(versions, ", "), s.Protocol)
}
