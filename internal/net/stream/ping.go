package stream

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

// Ping reports whether an agent takes a new client and answers it. It needs no ticket, since an agent answers a
// confirmation of no coflow by telling the client to forget it.
func Ping(dial Dialer, timeout time.Duration) error {
	_, err := ping(dial, timeout)
	return err
}

// A Status is what an agent says of itself in its answer to a ping.
type Status struct {
	priority.Status
	Messages uint64 `json:"messages"` // that it has sent to other agents
	Steps    uint64 `json:"steps"`    // of its core
}

// StatusOf pings an agent.
func StatusOf(dial Dialer, timeout time.Duration) (status Status, err error) {
	text, err := ping(dial, timeout)
	if err == nil {
		err = json.Unmarshal([]byte(text), &status)
	}
	return status, err
}

func ping(dial Dialer, timeout time.Duration) (text string, _ error) {
	socket, err := dial()
	if err != nil {
		return "", err
	}
	conn, err := sock.JoinLocal(socket, timeout)
	if err != nil {
		return "", fmt.Errorf("the agent does not greet a new client: %w", err)
	}
	defer conn.Close()
	defer time.AfterFunc(timeout, conn.Close).Stop()
	m := wire.Local{Protocol: conn.Protocol, Op: wire.OpReconfirm}
	conn.Queue(m.AppendFrame(nil, nil), nil)
	conn.Flush()
	var payload bufchain.Chain
	defer payload.Reset()
	if err := m.ReadFrame(conn, &payload); err != nil {
		return "", fmt.Errorf("the agent does not answer a new client: %w", err)
	}
	if m.Cause != 0 {
		return "", &Error{m.Cause, m.Text}
	}
	return m.Text, nil
}
