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
		forPeople(cmd.OutOrStdout())
		return nil
	}
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(value)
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
