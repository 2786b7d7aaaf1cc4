package cli

import (
	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/lab/audit"
)

func init() { register("", newAuditCommand) }

func newAuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "audit DIR",
		GroupID: groupLab,
		Short:   "Check a recorded run against the nine promises",
		Long: `Audit checks what 'sim' or 'bench run' recorded with --record against every promise, with code that shares
nothing with the scheduler. For each promise it says how much it looked at and how near the run came to the limit, and
for each violation the port, coflow or tenant and the time. docs/auditing.md describes the checks.

It exits 1 if a promise broke, and 3 if none did but the run is void for one: the machines stalled too much, or the record
cannot decide. A promise with nothing to check, such as service_rollback in a run with no failover, is neither a pass nor
a failure.`,
		Example: `  shufflefair sim peak.jsonl --faults kill-leader@13s+2s --record run1
  shufflefair audit run1`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			findings, err := audit.Dir(args[0])
			if err != nil {
				return badInput(err)
			}
			if err := emit(cmd, findings, findings.Print); err != nil {
				return err
			}
			return findings.Err()
		},
	}
	jsonFlag(cmd)
	return cmd
}
