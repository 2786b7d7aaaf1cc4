package stream

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Ping reports whether an agent takes a new client and answers it. It needs no ticket, since an agent answers a
// confirmation of no coflow by telling the client to forget it.
func Ping(dial Dialer, timeout time.Duration) error {
	socket, err := dial()
	if err != nil {
		return err
	}
	conn, err := sock.JoinLocal(socket, timeout)
	if err != nil {
		return fmt.Errorf("the agent does not greet a new client: %w", err)
	}
	defer conn.Close()
	defer time.AfterFunc(timeout, conn.Close).Stop()
	m := wire.Local{Protocol: conn.Protocol, Op: wire.OpReconfirm}
	conn.Queue(m.AppendFrame(nil, nil), nil)
	conn.Flush()
	var payload bufchain.Chain
	defer payload.Reset()
	if err := m.ReadFrame(conn, &payload); err != nil {
		return fmt.Errorf("the agent does not answer a new client: %w", err)
	}
	if m.Cause != 0 {
		return &Error{m.Cause, m.Text}
	}
	return nil
}
