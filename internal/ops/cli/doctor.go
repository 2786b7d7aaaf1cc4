package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/ops/doctor"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func init() { register("", newDoctorCommand) }

func newDoctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "doctor",
		GroupID: groupOperate,
		Short:   "Check configuration, certificates, reachability, versions, and that a transfer is shaped",
		Long: `Doctor examines the cluster from this machine, and exits 1 if a check fails.

On a host, with a tenant's token, it also sends a flow to itself for two seconds, to see the gates hold it at the host's
capacity. Where connections are scheduled in place, it proves that with one to another host.
Each node that it probes logs one refused connection, as it shows no certificate.`,
		Example: "  shufflefair doctor --config /var/lib/shufflefair/shufflefair.toml --token-file etl.token",
		Args:    cobra.NoArgs,
	}
	conn := connectionFlags(cmd)
	jsonFlag(cmd)
	host := cmd.Flags().String("host", "", "this host's `name`, if you cannot read its credentials")
	// This lets a script stop at a warning. It is off because a cluster with warnings still works. Turn it on before a host
	// goes into service. No gain was measured, and no journal entry covers it.
	strict := cmd.Flags().Bool("strict", false, "count warnings as failures")
	wait := cmd.Flags().Duration("wait", 0, "keep examining for up to this long, until no check fails")
	failed := func(f doctor.Finding) bool {
		return f.Verdict == doctor.Failed || *strict && f.Verdict == doctor.Warning
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := conn.resolve(); err != nil {
			return err
		}
		target := doctor.Target{Config: conn.cluster, Client: conn.Config, Host: *host}
		findings, err := examineUntilHealthy(cmd, target, *wait, failed)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(findings, failed) {
			err = errors.New("a check failed")
		}
		return errors.Join(err, emit(cmd, map[string]any{"findings": findings}, func(w io.Writer) {
			t := newTable(w)
			for _, f := range findings {
				t.row(f.Verdict, f.Check, f.Detail)
			}
			t.flush()
		}))
	}
	return cmd
}

// examineUntilHealthy repeats the examination until no check fails, or another would not end in time. Meanwhile it
// says what it is waiting for, each time that changes.
func examineUntilHealthy(cmd *cobra.Command, target doctor.Target, patience time.Duration, failed func(doctor.Finding) bool) ([]doctor.Finding, error) {
	began := time.Now()
	said := map[doctor.Finding]bool{}
	if patience > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "Examining for up to %v.\n", patience)
	}
	for {
		roundBegan := time.Now()
		findings, err := doctor.Examine(cmd.Context(), target)
		pause := min(500*time.Millisecond+time.Since(began)/10, 5*time.Second)
		if err != nil || !slices.ContainsFunc(findings, failed) || time.Since(began)+pause+time.Since(roundBegan) > patience {
			return findings, err
		}
		for _, f := range findings {
			if failed(f) && !said[f] {
				said[f] = true
				fmt.Fprintf(cmd.ErrOrStderr(), "Waiting for %s: %s\n", f.Check, f.Detail)
			}
		}
		clock.Pause(cmd.Context(), pause)
	}
}
