package members

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// unitSetting returns the value of a key in one of the shipped units, or "".
func unitSetting(t *testing.T, unit, key string) string {
	text, err := os.ReadFile("../../deploy/systemd/shufflefair-" + unit)
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimPrefix(regexp.MustCompile(`(?m)^`+key+`=.*`).FindString(string(text)), key+"=")
}

// YO2. The Go runtime exits with 2 after any crash.
func TestTheUnitsRestartADaemonHoweverItEnds(t *testing.T) {
	for _, unit := range []string{"agent.service", "coordinator.service"} {
		for key, want := range map[string]string{"Restart": "always", "RestartPreventExitStatus": "", "StartLimitIntervalSec": "0"} {
			if got := unitSetting(t, unit, key); got != want {
				t.Errorf("%s has %s=%s", unit, key, got)
			}
		}
	}
}

// YO7
func TestSystemdHoldsThePortOnlyForAnAgentThatCanTakeIt(t *testing.T) {
	installed := filepath.Join(t.TempDir(), "shufflefair")
	check := strings.ReplaceAll(unitSetting(t, "agent.socket", "ExecStartPre"), "/usr/local/bin/shufflefair", "sh "+installed)
	for protocols, want := range map[string]bool{"9-10": false, "12-13": false, "13": false, "14": true, compat.Supported().String(): true, "100": true} {
		if err := os.WriteFile(installed, fmt.Appendf(nil, "echo 'shufflefair 0.4.0 (protocol %s, go1.26.8, linux/amd64)'", protocols), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := exec.Command("sh", "-c", check).Run(); (err == nil) != want {
			t.Errorf("with an agent of protocol %s, the socket's check gives %v", protocols, err)
		}
	}
}
