package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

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
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := conn.resolve(); err != nil {
			return err
		}
		progress := cmd.OutOrStdout()
		if wantsJSON(cmd) {
			progress = cmd.ErrOrStderr()
		}
		var findings []doctor.Finding
		err := doctor.Examine(cmd.Context(), doctor.Patient{Config: conn.cluster, Client: conn.Config, Host: *host}, func(f doctor.Finding) {
			findings = append(findings, f)
			fmt.Fprintf(progress, "%-8s %-14s %s\n", f.Verdict, f.Check, f.Detail)
		})
		if err == nil {
			err = emit(cmd, map[string]any{"findings": findings}, func(io.Writer) {})
		}
		if err == nil && slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failed }) {
			return errors.New("a check failed")
		}
		return err
	}
	return cmd
}
