package cli

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/doctor"
)

func init() { register("", newDoctorCommand) }

func newDoctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "doctor",
		GroupID: groupOperate,
		Short:   "Check configuration, certificates, reachability, versions, and that a transfer is shaped",
		Long: `Doctor examines the cluster from this machine, and exits 1 if a check fails.

On a host, with a tenant's token, it also sends a flow to itself for two seconds, to see the gates hold it at the host's
capacity. Each node that it probes logs one refused connection, as it shows no certificate.`,
		Example: "  shufflefair doctor --config /var/lib/shufflefair/shufflefair.toml --token-file etl.token",
		Args:    cobra.NoArgs,
	}
	conn := connectionFlags(cmd)
	jsonFlag(cmd)
	host := cmd.Flags().String("host", "", "this host's `name`, if you cannot read its credentials")
	strict := cmd.Flags().Bool("strict", false, "count warnings as failures")
	wait := cmd.Flags().Duration("wait", 0, "keep examining for up to this long, until no check fails")
	failed := func(f doctor.Finding) bool {
		return f.Verdict == doctor.Failed || *strict && f.Verdict == doctor.Warning
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := conn.resolve(); err != nil {
			return err
		}
		patient := doctor.Patient{Config: conn.cluster, Client: conn.Config, Host: *host}
		findings, err := doctor.Examine(cmd.Context(), patient)
		for start := time.Now(); err == nil && slices.ContainsFunc(findings, failed) && time.Since(start) < *wait; {
			time.Sleep(min(500*time.Millisecond+time.Since(start)/10, 5*time.Second))
			findings, err = doctor.Examine(cmd.Context(), patient)
		}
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
