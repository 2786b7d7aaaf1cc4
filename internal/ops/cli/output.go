package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// jsonFlag gives cmd the --json flag.
func jsonFlag(cmd *cobra.Command) {
	// This gives output that a program can parse. It is off because people read tables more easily. Turn it on in scripts. No
	// gain was measured, and no journal entry covers it.
	cmd.Flags().Bool("json", false, "print one JSON object on stdout, and everything else on stderr")
}

// wantsJSON reports whether --json was given.
func wantsJSON(cmd *cobra.Command) bool {
	on, _ := cmd.Flags().GetBool("json")
	return on
}

// emit prints a command's result: value if --json was given, and otherwise whatever forPeople writes.
func emit(cmd *cobra.Command, value any, forPeople func(w io.Writer)) error {
	if !wantsJSON(cmd) {
		return say(cmd, forPeople)
	}
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(value)
}

// say prints what write writes, and fails if any of that is lost, as on a full disk.
func say(cmd *cobra.Command, write func(w io.Writer)) error {
	out := &checkedWriter{to: cmd.OutOrStdout()}
	write(out)
	if out.err != nil {
		return fmt.Errorf("the command did its work, but its output is lost: %w", out.err)
	}
	return nil
}

// A checkedWriter keeps its first error, and writes nothing after it.
type checkedWriter struct {
	to  io.Writer
	err error
}

func (w *checkedWriter) Write(p []byte) (n int, _ error) {
	if w.err == nil {
		n, w.err = w.to.Write(p)
	}
	return n, w.err
}

// A table lines up columns for people. Nothing appears until flush.
type table struct{ w *tabwriter.Writer }

// newTable starts a table, with a heading unless columns is empty.
func newTable(w io.Writer, columns ...string) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	if len(columns) > 0 {
		fmt.Fprintln(t.w, strings.ToUpper(strings.Join(columns, "\t")))
	}
	return t
}

func (t table) row(cells ...any) {
	text := make([]string, len(cells))
	for i, cell := range cells {
		text[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(t.w, strings.Join(text, "\t"))
}

func (t table) flush() { t.w.Flush() }
