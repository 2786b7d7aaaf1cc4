package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/spf13/cobra"
)

// A source is what send reads: a file, standard input, or a command's output.
type source struct {
	io.Reader
	size        int64        // or -1
	start       func() error // comes before the first read
	awaitWriter func() error // follows the last, and fails if the end was not that of the data
	close       func()
}

var errBarePipe = errors.New(`the input is a pipe or a socket, which ends alike whether its writer has finished or failed: ` +
	`run the writer as "send --to HOST -- COMMAND", or pass --trust-input`)

func openSource(ctx context.Context, cmd *cobra.Command, args, command []string, trusted bool) (source, error) {
	if command != nil && len(args) > 0 {
		return source{}, errors.New("name a file or a command, not both")
	} else if command != nil {
		return outputOf(ctx, cmd, command)
	}
	nothing := func() error { return nil }
	in := source{Reader: cmd.InOrStdin(), size: -1, start: nothing, awaitWriter: nothing, close: func() {}}
	var info fs.FileInfo
	var err error
	if namesFile(args) { // Opening a named pipe would wait for its writer.
		info, err = os.Stat(args[0])
	} else if file, is := in.Reader.(*os.File); is {
		info, err = file.Stat()
	} else {
		return in, nil
	}
	switch {
	case err != nil:
		return in, err
	case info.IsDir():
		return in, fmt.Errorf(`%s is a directory: send it with "-- tar c"`, info.Name())
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 && !trusted:
		return in, errBarePipe
	case !namesFile(args):
		return in, nil
	case info.Mode().IsRegular() && info.Size() > 0:
		in.size = info.Size()
	}
	file, err := unlessEnded(ctx, func() (*os.File, error) { return os.Open(args[0]) })
	in.Reader, in.close = file, func() { _ = file.Close() }
	return in, err
}

// outputOf returns a source whose close also stops its command, and waits for that.
func outputOf(ctx context.Context, cmd *cobra.Command, command []string) (source, error) {
	output, input, err := os.Pipe()
	if err != nil {
		return source{}, err
	}
	ctx, stop := context.WithCancel(ctx)
	child := newChild(ctx, cmd, command)
	child.Stdout = input
	wait := sync.OnceValue(func() error { return childFailure(child, child.Wait()) })
	return source{
		Reader:      output,
		size:        -1,
		start:       func() error { return errors.Join(child.Start(), input.Close()) },
		awaitWriter: wait,
		close: func() {
			stop()
			_, _ = input.Close(), output.Close()
			_ = wait() // The flow's own failure is the one to tell.
		},
	}, nil
}
