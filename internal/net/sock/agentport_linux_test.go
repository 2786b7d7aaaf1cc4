package sock

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// U22.
func TestAnAgentsPortIsDialledOnlyIfItsUserIsKnown(t *testing.T) {
	for dialled, listening := range map[string]string{"localhost": "127.0.0.1", "127.0.0.1": "0.0.0.0", "127.0.0.9": "127.0.0.9", "0.0.0.0": "127.0.0.1", "": "127.0.0.1"} {
		t.Run(dialled, func(t *testing.T) {
			listener := testenv.ListenAs(t, 4242, listening+":0")
			_, port, _ := net.SplitHostPort(listener.Addr().String())
			home := t.TempDir()
			dial := func() error {
				conn, err := AgentDialer{Socket: filepath.Join(home, "agent.sock")}.DialContext(t.Context(), "tcp4", net.JoinHostPort(dialled, port))
				if err == nil {
					conn.Close()
				}
				return err
			}
			if err := dial(); !errors.Is(err, syscall.ECONNREFUSED) || !strings.Contains(err.Error(), "SHUFFLEFAIR_AGENT_UID=4242") {
				t.Error("a stranger's port gave", err)
			}
			t.Setenv(agentUserVariable, "4242")
			if err := dial(); err != nil {
				t.Error("the user that was named gave", err)
			}
			t.Setenv(agentUserVariable, "")
			if err := errors.Join(os.Chown(home, 4242, -1), dial()); err != nil {
				t.Error("the owner of the agent's directory gave", err)
			}
			listener.Close()
			if err := dial(); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Error("a free port gave", err)
			}
		})
	}
}

func TestAPortThatCannotBeCheckedIsRefusedByDefault(t *testing.T) {
	for setting, want := range map[string]error{"": errUnchecked, anyUser: nil} {
		t.Setenv(agentUserVariable, setting)
		if _, err := new(AgentDialer).holderOf("192.0.2.1:7404"); err != want { // This dials nothing.
			t.Errorf("with the setting %q it gave %v", setting, err)
		}
	}
}
