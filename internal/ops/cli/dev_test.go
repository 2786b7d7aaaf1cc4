package cli

import (
	"strings"
	"testing"
)

// OG6
func TestDevQuotesThePathsInItsCommands(t *testing.T) {
	var out strings.Builder
	devCluster{Config: "/my work/c.toml", Token: "/plain/t", Hosts: []devNode{{Name: "h0", Address: "/$x/sock"}}}.print(&out)
	for _, want := range []string{"CONFIG='/my work/c.toml' ", "FILE=/plain/t\n", "--agent '/$x/sock' &", "--agent '/$x/sock' -- echo"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
}
