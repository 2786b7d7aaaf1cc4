package cli

import (
	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/lab/demo"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{
			Use:     "demo",
			GroupID: groupStart,
			Short:   "See small shuffles overtake a giant one, on a real cluster, in half a minute",
			Long: `Start a real cluster on this machine and run small shuffles behind a giant one, first under fair sharing and then
under the default policy. The leader is killed on the way, and the receivers check every byte.`,
			Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				return demo.Run(cmd.Context(), cmd.OutOrStdout(), demo.Length)
			},
		}
	})
}
