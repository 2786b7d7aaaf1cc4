package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/ops/version"
)

func init() { register("", newVersionCommand) }

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print the version of this build and the protocols that it speaks",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			build := struct {
				Version   string          `json:"version"`
				Commit    string          `json:"commit,omitempty"`
				Protocol  compat.Protocol `json:"protocol"` // the newest
				Protocols string          `json:"protocols"`
				Go        string          `json:"go"`
				Platform  string          `json:"platform"`
			}{
				version.String(), version.Commit(), compat.Newest, compat.Supported().String(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH,
			}
			return emit(cmd, build, func(w io.Writer) {
				details := fmt.Sprintf("protocol %s, %s, %s", build.Protocols, build.Go, build.Platform)
				if build.Commit != "" {
					details += ", commit " + build.Commit
				}
				fmt.Fprintf(w, "shufflefair %s (%s)\n", build.Version, details)
			})
		},
	}
	jsonFlag(cmd)
	return cmd
}
