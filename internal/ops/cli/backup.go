package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", newBackupCommand)
	register("", func() *cobra.Command {
		return refoundCommand(&cobra.Command{
			Use:   "restore FILE",
			Short: "Start the cluster again from a backup, on this coordinator alone",
			Long: `Restore replaces this coordinator's registry with a backup, and makes it the cluster's only member. All that happened
after the backup is lost, revoked tokens included. Stop every coordinator first; afterwards start this one, and add the
others with 'shufflefair member add'. Agents may keep running.`,
			Args: cobra.ExactArgs(1),
		})
	})
	register("", func() *cobra.Command {
		return refoundCommand(&cobra.Command{
			Use:   "recover",
			Short: "Start the cluster again from this coordinator's disk, after a majority is lost for good",
			Long: `Recover makes this coordinator the cluster's only member. What had reached only the others is lost, so choose the
survivor whose log is furthest in 'shufflefair member list'. Stop every coordinator first; afterwards start this one, and
add others with 'shufflefair member add'. Agents may keep running.`,
			Args: cobra.NoArgs,
		})
	})
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "backup FILE",
		GroupID: groupOperate,
		Short:   "Save the registry of a running cluster: settings, tenants, hosts and coflows",
		Long: `Backup writes all that the cluster has acknowledged to FILE, which appears whole or not at all. It holds hashes of
tokens, but no token and no key: keep a copy of a coordinator's credentials too. A symbolic link is followed, and a
pipe, a device or "-" is refused.`,
		Args: cobra.ExactArgs(1),
	}
	return clusterCommand(cmd, defaultTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		path, err := backupPath(args[0])
		if err != nil {
			return badInputf("cannot write %s: %w", args[0], err)
		}
		size, err := saveBackup(ctx, c, path)
		for connect.CodeOf(err) == connect.CodeNotFound { // The leader has changed, or has given up waiting for us.
			size, err = saveBackup(ctx, c, path)
		}
		if err != nil {
			return err
		}
		return emit(cmd, map[string]any{"file": args[0], "bytes": size}, func(w io.Writer) {
			fmt.Fprintf(w, "saved %d bytes to %s\n", size, args[0])
		})
	})
}

// backupPath returns the file to which a path leads. A backup replaces that, and so it must be no link, pipe or device.
func backupPath(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	target, err := followLinks(path)
	if err == nil && (path == "-" || descriptorPath.MatchString(target) || info != nil && !info.Mode().IsRegular()) {
		err = errors.New("a backup appears whole or not at all, so name a regular file, and copy that")
	}
	return target, err
}

// saveBackup fetches one backup, a piece at a time.
func saveBackup(ctx context.Context, c *client.Client, path string) (size uint64, err error) {
	draft, err := durable.Create(path, 0o600)
	if err != nil {
		return 0, err
	}
	defer draft.Discard()
	for request := (&apiv1.BackupRequest{InPieces: true}); ; {
		piece, err := membership(c).Backup(ctx, request)
		if err != nil {
			return 0, err
		}
		if _, err := draft.Write(piece.Backup); err != nil {
			return 0, err
		}
		size += uint64(len(piece.Backup))
		if size >= piece.Size {
			return size, draft.Commit()
		}
		request = &apiv1.BackupRequest{Id: piece.Id, Offset: size}
	}
}

// refoundCommand restores the backup that is its argument, or with none recovers from the data directory.
func refoundCommand(cmd *cobra.Command) *cobra.Command {
	cmd.GroupID = groupOperate
	var where config.Overrides
	flags := cmd.Flags()
	flags.StringVar(&where.File, "config", config.DefaultFile, "this coordinator's configuration `file`")
	flags.StringVar(&where.Paths.Credentials, "credentials", "", "the `directory` with this coordinator's certificate")
	flags.StringVar(&where.Paths.Data, "data-dir", "", "the `directory` with this coordinator's state")
	fromEnvironment(flags, "config", "credentials", "data-dir")
	// This lets a survivor go on without the other members. It is off because what only they knew is then lost. Give it once
	// they are all stopped or gone for good. No gain was measured. See journal/bugs/endings/a-restore-completed-a-failed-coflow.md.
	sure := flags.Bool("yes", false, "confirm that every other coordinator is stopped or gone, and that what only they knew may be lost")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*sure {
			return badInputf("this can lose acknowledged registrations: read 'shufflefair %s --help', and repeat it with --yes", cmd.Name())
		}
		node, err := config.LoadCoordinator(where)
		var backup []byte
		if err == nil && len(args) > 0 {
			backup, err = os.ReadFile(args[0])
		}
		if err != nil {
			return badInput(err)
		}
		done, err := coordinator.Refound(cmd.Context(), node, backup)
		if errors.Is(err, replica.ErrBadBackup) || errors.Is(err, replica.ErrForeign) {
			return badInput(err)
		} else if err != nil {
			return err
		}
		return emit(cmd, done, func(w io.Writer) {
			fmt.Fprintf(w, "%s is now the only member, in epoch %d, with %d tenants, %d hosts and %d unfinished coflows.\n",
				done.Member, done.Epoch, done.Tenants, done.Hosts, done.Unfinished)
			fmt.Fprintln(w, "Start it, and then add the others with 'shufflefair member add'.")
		})
	}
	return cmd
}
