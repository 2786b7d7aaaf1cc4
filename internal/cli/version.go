package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/version"
	"github.com/shufflefair/shufflefair/internal/wire"
)

func init() { register("", newVersionCommand) }

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print the version of this build and of its protocol",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			build := struct {
				Version  string `json:"version"`
				Protocol int    `json:"protocol"`
				Go       string `json:"go"`
				Platform string `json:"platform"`
			}{version.String(), wire.PeerVersion, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
			return emit(cmd, build, func(w io.Writer) {
				fmt.Fprintf(w, "shufflefair %s (protocol %d, %s, %s)\n", build.Version, build.Protocol, build.Go, build.Platform)
			})
		},
	}
	jsonFlag(cmd)
	return cmd
}
