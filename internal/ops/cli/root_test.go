package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Arguments show in the process list, so secrets come from files and the environment.
func TestNoFlagTakesASecret(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if regexp.MustCompile(`(token|ticket|secret|password|key)$`).MatchString(flag.Name) {
				t.Errorf("%s takes --%s", cmd.CommandPath(), flag.Name)
			}
		})
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(newRoot())
}

func TestExitCodesAndOverrides(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("SHUFFLEFAIR_LOG_LEVEL", "loud")
	for _, c := range []struct {
		line string
		code int
		says string
	}{
		{"version --json", exitOK, `"protocol"`},
		{"completion zsh", exitOK, "#compdef shufflefair"},
		{"agent --help", exitOK, "A lease is"},
		{"tenant set --help", exitOK, "The slice is"},
		{"bench", exitOK, "Available Commands"},
		{"bench walk", exitUsage, "unknown command"},
		{"version --jason", exitUsage, "See 'shufflefair version --help'"},
		{"join", exitUsage, "required flag"},
		{"init " + dir + " --host h0", exitUsage, "others cannot dial"},
		{"init " + dir + " --coordinator c0=127.0.0.1:1", exitOK, "admin.token"},
		{"init " + dir, exitUsage, "already holds a cluster"},
		{"tenant list --timeout 100ms --config " + dir + "/shufflefair.toml", exitFailed, "no coordinator answers"},
		{"agent", exitUsage, `unknown log level "loud"`},
		{"agent --log-level quiet", exitUsage, `unknown log level "quiet"`},
	} {
		var output strings.Builder
		if code := Run(t.Context(), strings.Fields(c.line), nil, &output, &output); code != c.code || !strings.Contains(output.String(), c.says) {
			t.Errorf("%s: exit %d with %q, want %d with %q", c.line, code, output.String(), c.code, c.says)
		}
	}
}
