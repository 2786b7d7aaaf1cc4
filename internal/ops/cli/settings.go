package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() { register("", newSettingsCommand) }

const shareLagUsage = "how far a tenant may fall behind its weighted share before its large coflows go first; 0 for 1s of a port"

func newSettingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "settings",
		GroupID: groupOperate,
		Short:   "Show or change the mode, the slice, the policy and the limits of admission",
		Long: `Settings shows the cluster's settings, after changing those that are given. Running coflows follow at once.
If any value is invalid, none is changed. A limit of 0 brings back its default, which grows with the cluster.

--mode observe is the off switch: every host stops holding traffic back, and 'shufflefair report' says what enforcing
would change. 'shufflefair host set --mode' then picks hosts that differ, until --mode is next given here.`,
		Example: "  shufflefair settings --slice 0.2 --tenant-active 500",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	mode := flags.String("mode", "", "enforce, or observe to hold nothing back; for every host")
	policy := flags.String("policy", "", "default, or a baseline that promises no share: fair, aalo, aalo-strict or ncdrf")
	slice := flags.Float64("slice", 0, "the part of every port that tenants share by weight, from 0.01 to 0.4")
	scale := flags.Float64("scale", 0, "divide the queues' thresholds by this, to run a workload on slower links")
	flags.Duration("lease", 0, "how long an agent follows a lease before it drops to the floor")
	flags.Duration("share-lag", 0, shareLagUsage)
	flags.Uint32("active", 0, "coflows that the cluster runs at once")
	flags.Uint32("tenant-active", 0, "coflows that a tenant with no limit of its own runs at once")
	flags.Uint32("tenant-queued", 0, "coflows of such a tenant that may wait for admission")
	flags.Uint32("retained", 0, "ended coflows that are kept for each tenant")
	flags.Duration("queue-for", 0, "how long a coflow may wait for admission")
	flags.Duration("idle-for", 0, "how long a coflow may go with no flow opening, moving or finishing")
	flags.Duration("retain-for", 0, "how long an ended coflow stays visible")
	flags.Duration("expire-hosts", 0, "how long a host that joined may be silent before it counts as gone")
	flags.Duration("remove-hosts", 0, "how long an expired host may still come back by itself")
	count := func(flag string) *uint32 {
		n, _ := flags.GetUint32(flag)
		return ifGiven(cmd, flag, n)
	}
	span := func(flag string) *durationpb.Duration {
		if d, _ := flags.GetDuration(flag); flags.Changed(flag) {
			return durationpb.New(d)
		}
		return nil
	}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		answer, err := settle(ctx, atLeader(c), &apiv1.UpdateSettingsRequest{
			Settings: &apiv1.Settings{
				Policy: ifGiven(cmd, "policy", *policy), Slice: ifGiven(cmd, "slice", *slice),
				Scale: ifGiven(cmd, "scale", *scale), Lease: span("lease"), Mode: ifGiven(cmd, "mode", *mode),
				ShareLag: span("share-lag"),
			},
			Limits: &apiv1.Limits{
				Active: count("active"), TenantActive: count("tenant-active"), TenantQueued: count("tenant-queued"), Retained: count("retained"),
				QueueFor: span("queue-for"), IdleFor: span("idle-for"), RetainFor: span("retain-for"),
				ExpireHosts: span("expire-hosts"), RemoveHosts: span("remove-hosts"),
			},
		})
		return answer, func(w io.Writer) { showSettings(w, answer.Settings, answer.Limits) }, err
	})
}

// settle only reads if there is nothing to change, which a tenant may do too.
func settle(ctx context.Context, admin apiv1.AdminServiceClient, change *apiv1.UpdateSettingsRequest) (*apiv1.UpdateSettingsResponse, error) {
	if proto.Size(change.Settings)+proto.Size(change.Limits) > 0 {
		return admin.UpdateSettings(ctx, change)
	}
	status, err := admin.GetStatus(ctx, &apiv1.GetStatusRequest{})
	return &apiv1.UpdateSettingsResponse{Settings: status.GetSettings(), Limits: status.GetLimits()}, err
}

func showSettings(w io.Writer, s *apiv1.Settings, l *apiv1.Limits) {
	t := newTable(w)
	t.row("mode", s.GetMode())
	t.row("policy", s.GetPolicy())
	t.row("slice", s.GetSlice())
	t.row("scale", s.GetScale())
	t.row("lease", s.GetLease().AsDuration())
	t.row("share-lag", s.GetShareLag().AsDuration())
	t.row("active", l.GetActive())
	t.row("tenant-active", l.GetTenantActive())
	t.row("tenant-queued", l.GetTenantQueued())
	t.row("retained", l.GetRetained())
	t.row("queue-for", l.GetQueueFor().AsDuration())
	t.row("idle-for", l.GetIdleFor().AsDuration())
	t.row("retain-for", l.GetRetainFor().AsDuration())
	t.row("expire-hosts", l.GetExpireHosts().AsDuration())
	t.row("remove-hosts", l.GetRemoveHosts().AsDuration())
	t.flush()
}
