package tunnel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/net/stream"
)

var errNoClient = errors.New("its server had written, and no client of the pool connected")

// dial opens a connection's first binding, and waits for its program to connect.
func (p *pool) dial(m *pooledEntrance, l *binding, o Order, counted *agent.Connection) (_ *flowPair, _ answer, err error) {
	m.to, err = p.names.resolve(m.ctx, o.Host, p.agent.Hosts())
	if err != nil {
		return nil, nil, err
	}
	p.mu.Lock()
	if p.pooledEntrances[m.to] == nil {
		p.pooledEntrances[m.to] = map[*pooledEntrance]bool{}
	}
	p.pooledEntrances[m.to][m] = true
	p.mu.Unlock()

	pair, err := p.openFlow(m, l, header{verb: keep, port: o.Port, ticket: o.Ticket})
	if err != nil {
		return nil, nil, err
	}
	m.opened = pair.key
	back, err := pair.awaitAnswer(o.patience())
	if err == nil {
		if err = p.accept(m, o.ID, counted); err != nil {
			p.noteAnswer(m, pair.key)
			counted.End(endUnused(m.ctx, pair.out, back))
		}
	} else if !strings.HasSuffix(err.Error(), serverSilent) {
		counted.End(doubtUnused(err))
	}
	if err != nil {
		m.cancel(err)
		pair.forget()
		return nil, nil, err
	}
	return pair, func() (*stream.Reader, error) { return back, nil }, nil
}

// accept gives the owner a port, and waits for its one connection. Other users are turned away.
func (p *pool) accept(m *pooledEntrance, id uint64, counted *agent.Connection) error {
	port, err := p.listenLocally(netip.AddrPort{}, &p.owner.User)
	if err != nil {
		return err
	}
	port.counted = counted.Accept()
	p.notify(Event{Kind: Listening, ID: id, Host: port.address().IP.String(), Port: port.address().Port})
	refuse := func(conn *net.TCPConn, why error) {
		p.limiter.Refuse("refused a connection to a tunnel", conn.RemoteAddr().String(), p.count(why))
		conn.Close()
		if losesBytes(why) {
			counted.Accept().End(why)
		}
		p.notify(Event{Kind: Refused, ID: id, From: conn.RemoteAddr().String(), Error: *WithCode(why)})
	}
	for {
		conn, err := port.accept(m.listening)
		if err != nil {
			if port.stopTaking() {
				counted.Accept().End(err)
			}
			port.close()
			port.counted.End(port.doubt())
			return cmp.Or(context.Cause(m.listening), error(&Error{AgentFull, err.Error()}))
		}
		if err = port.admit(conn); err != nil {
			refuse(conn, err)
			continue
		}
		port.stopTaking()
		m.carrying.Go(func() { // The connection need not wait for the census.
			port.resetRest(refuse)
			port.counted.End(port.doubt())
		})
		socket := newSocket(conn, ClientFailed, m.slot.intake)
		context.AfterFunc(m.ctx, socket.reset)
		p.mu.Lock()
		defer p.mu.Unlock()
		m.socket = socket
		return nil
	}
}

// endUnused ends the first binding of a connection that has had no client, as a park would. That shows whether its server has written.
func endUnused(ctx context.Context, out *stream.Writer, back *stream.Reader) error {
	sent := make(chan error, 1)
	go func() { sent <- out.Close() }()
	_, err := back.Read(make([]byte, 1))
	if back.HasHadBytes() {
		return errNoClient
	}
	if err == io.EOF {
		err = cmp.Or(back.Confirm(ctx), <-sent)
	}
	if err != nil {
		return doubtUnused(err)
	}
	return nil
}

func doubtUnused(why error) error {
	return agent.Doubt{Why: fmt.Errorf("a pool's open ended with no client, and its server may have written: %w", why)}
}
