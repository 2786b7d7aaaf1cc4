package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", newApplyCommand)
	register("", newDiffCommand)
	register("", newExportCommand)
}

func newApplyCommand() *cobra.Command {
	return policyCommand(false, &cobra.Command{
		Use:   "apply",
		Short: "Make the settings, tenants, racks and owners agree with a file",
		Long: `Apply makes all of a policy file's changes in one commit, or none of them, and prints each. Running coflows follow at once.

A tenant or a rack that the file lists gets exactly what it says. What it leaves out stays as it is, unless you give --prune.
The file is then the whole policy, so applying an export leads back to it.`,
		Example: "  shufflefair export > policy.toml\n  shufflefair apply -f policy.toml",
	})
}

func newDiffCommand() *cobra.Command {
	return policyCommand(true, &cobra.Command{
		Use:     "diff",
		Short:   "Show what applying a policy file would change",
		Long:    "Diff checks a policy file as apply does, and prints the values that this would add (+), change (~) or remove (-).",
		Example: "  shufflefair diff -f policy.toml --prune",
	})
}

func policyCommand(dryRun bool, cmd *cobra.Command) *cobra.Command {
	cmd.GroupID, cmd.Args = groupOperate, cobra.NoArgs
	file := cmd.Flags().StringP("file", "f", "", "the policy `file`, or - for standard input")
	_ = cmd.MarkFlagRequired("file") // The call fails only for an unknown flag.
	prune := cmd.Flags().Bool("prune", false, "also remove the tenants, with their tokens, and the racks and owners that the file leaves out, and give the other settings their defaults")
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		text, err := readPolicy(cmd.InOrStdin(), *file)
		if err != nil {
			return nil, nil, badInput(err)
		}
		answer, err := c.Admin().ApplyPolicy(ctx, &apiv1.ApplyPolicyRequest{Toml: text, Prune: *prune, DryRun: dryRun})
		return answer, func(w io.Writer) {
			for _, line := range answer.Changes {
				fmt.Fprintln(w, line)
			}
			if len(answer.AbsentHosts) > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "The file names hosts that the cluster does not have: %s.\n", strings.Join(answer.AbsentHosts, ", "))
			}
			if len(answer.Changes) == 0 {
				fmt.Fprintln(cmd.ErrOrStderr(), "The cluster agrees with the file.")
			}
		}, err
	})
}

func readPolicy(from io.Reader, path string) (string, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		from = file
	}
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(from), config.MaxPolicyFile+1))
	switch {
	case err != nil:
		return "", err
	case len(text) > config.MaxPolicyFile:
		return "", fmt.Errorf("%s has over %d bytes: name the racks' hosts by patterns", path, config.MaxPolicyFile)
	case !utf8.Valid(text):
		return "", fmt.Errorf("%s is not text: save it as UTF-8", path)
	case len(bytes.TrimSpace(text)) == 0:
		return "", fmt.Errorf("%s is empty: 'shufflefair export' prints a file to start from", path)
	}
	return string(text), nil
}

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export", GroupID: groupOperate, Short: "Print the cluster's policy, as a file for apply", Args: cobra.NoArgs}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().ExportPolicy(ctx, &apiv1.ExportPolicyRequest{})
		return answer, func(w io.Writer) { fmt.Fprint(w, answer.Toml) }, err
	})
}
