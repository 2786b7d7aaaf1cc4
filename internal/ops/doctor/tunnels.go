package doctor

import (
	"context"
	"net/http"
	"os"
	"strings"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

func (e *examination) tunnelAPI() (tunnel.Caller, error) {
	address, err := os.ReadFile(tunnel.AddressFile(e.Client.Agent))
	transport := &http.Transport{DialContext: e.dial, DisableKeepAlives: true}
	if e.Dial == nil {
		transport.DialContext = sock.AgentDialer{Socket: e.Client.Agent}.DialContext
	}
	return tunnel.Caller{API: strings.TrimSpace(string(address)), HTTP: &http.Client{Transport: transport}}, err
}

// tunnelPorts says whether another user of this host can fail a coflow. The check in place reports an API that does not answer.
func (e *examination) tunnelPorts(ctx context.Context) {
	const check, risk = "tunnel ports", "another user of this host can fail a coflow by writing to its port"
	agent, err := e.tunnelAPI()
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	switch guard, _ := agent.Guard(ctx); {
	case guard == nil:
	case guard.Closed:
		e.addFinding(check, Warning, "tunnels from here are refused, since %s", guard.Reason)
	case guard.Blind:
		e.addFinding(check, Warning, "the agent cannot see programs die, so a killed one's tunnel can end cleanly: grant CAP_PERFMON, as the files in deploy/ do")
	case guard.Enabled:
		e.addFinding(check, OK, "the agent can tell other users' connections from their owners', even after a reset")
	case guard.Denied:
		e.addFinding(check, Warning, "%s, so %s: grant both, and CAP_PERFMON, as the files in deploy/ do", guard.Reason, risk)
	default:
		e.addFinding(check, Skipped, "%s (%s)", risk, guard.Reason)
	}
}
