package sock

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

// While an agent is down, any user can listen on the port of its API. So a client asks the kernel whose the listener is,
// before it connects and again before it writes. The Python package and the jars follow the same rule.
// See journal/decisions/knowing-the-agent.md.

const (
	agentUserVariable = "SHUFFLEFAIR_AGENT_UID"
	anyUser           = "any" // This value turns the check off.
	usualAgentHome    = "/var/lib/shufflefair"
	unmappedUser      = 65534 // In a user namespace, this stands for everyone outside.
)

type portHolder struct{ user, inode uint32 }

// An AgentDialer connects to an agent's HTTP API. Its error wraps syscall.ECONNREFUSED if a stranger has the port.
type AgentDialer struct {
	Socket string // the agent's Unix socket, if that is known
}

// DialContext refuses a listener that it cannot check, as beyond loopback, unless the user trusts any.
func (d AgentDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	var before portHolder
	dialer := net.Dialer{FallbackDelay: -1, Control: func(_, resolved string, _ syscall.RawConn) (err error) {
		before, err = d.holderOf(resolved)
		return err
	}}
	conn, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if after, err := d.holderOf(conn.RemoteAddr().String()); err != nil || after != before {
		conn.Close()
		return nil, fmt.Errorf("%w: %s has changed hands", syscall.ECONNREFUSED, address)
	}
	return conn, nil
}

func (d AgentDialer) holderOf(address string) (portHolder, error) {
	if os.Getenv(agentUserVariable) == anyUser {
		return portHolder{}, nil
	}
	at, err := reachedBy(address)
	if err != nil {
		return portHolder{}, err
	} else if !at.Addr().IsLoopback() {
		return portHolder{}, errUnchecked
	}
	holder, err := listenerAt(at)
	switch {
	case errors.Is(err, errNotLinux):
		err = errUnchecked
	case err == nil && !d.trusts(holder.user):
		err = fmt.Errorf("%w: user %d has the port, and was sent nothing; if the agent runs as that user, set %s=%[2]d",
			syscall.ECONNREFUSED, holder.user, agentUserVariable)
	}
	return holder, err
}

// reachedBy returns where a dial leads. That is loopback if its address is a wildcard.
func reachedBy(address string) (netip.AddrPort, error) {
	host, port, _ := net.SplitHostPort(address)
	switch host {
	case "", "0.0.0.0":
		host = "127.0.0.1"
	case "::":
		host = "::1"
	}
	return netip.ParseAddrPort(net.JoinHostPort(host, port))
}

var (
	errNotLinux  = errors.New("only Linux tells whose a listener is")
	errUnchecked = fmt.Errorf("nothing was sent, since only Linux's loopback shows who listens; if no other user can take that port, set %s=%s", agentUserVariable, anyUser)
)

func (d AgentDialer) trusts(user uint32) bool {
	homes := []string{usualAgentHome}
	if d.Socket != "" {
		homes = append(homes, filepath.Dir(d.Socket))
	}
	owns := func(home string) bool {
		info, err := os.Stat(home)
		return err == nil && info.Sys().(*syscall.Stat_t).Uid == user && user != unmappedUser
	}
	return user == 0 || int(user) == os.Geteuid() || os.Getenv(agentUserVariable) == strconv.Itoa(int(user)) || slices.ContainsFunc(homes, owns)
}
