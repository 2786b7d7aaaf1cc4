//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
)

// A pool keeps an application's connections warm, and hands them from coflow to coflow.
type pool struct {
	mu      sync.Mutex
	control net.Conn // nil while there is none
	offsets bool     // the agent takes "written" in its orders
	broke   func(task uint32)
	last    uint64
	members map[uint64]*member
}

type member struct {
	id      uint64
	control net.Conn
	offsets bool
	written int64    // all that the program has written to conn
	tasks   []uint32 // that have used it
	server  int
	opened  int64
	conn    *net.TCPConn
	first   chan agentSays
	idle    bool
}

func (m *member) order(op, more string) {
	fmt.Fprintf(m.control, `{"op": %q, "id": %d%s}`+"\n", op, m.id, more)
}

// offset tells an agent that asks for it where in the program's bytes an order applies. Any other would refuse the field.
func (m *member) offset() string { return when(m.offsets, fmt.Sprintf(`, "written": %d`, m.written)) }

func (m *member) park() { m.order("park", m.offset()) }

func (m *member) move(ticket string) {
	m.order("move", fmt.Sprintf(`, "ticket": %q`, ticket)+m.offset())
}

func (p *pool) connect() error {
	hello, request, err := callAgent(context.Background(), "/v1/hello", "{}")
	if err != nil {
		return err
	}
	request.Close()
	control, err := net.Dial("tcp", agentAPI)
	if err != nil {
		return err
	}
	fmt.Fprint(control, "POST /v1/pool HTTP/1.1\r\nHost: "+agentAPI+"\r\nConnection: Upgrade\r\nUpgrade: shufflefair-pool\r\nContent-Length: 0\r\n\r\n")
	lines := bufio.NewReader(control)
	if answer, err := http.ReadResponse(lines, nil); err != nil || answer.StatusCode != http.StatusSwitchingProtocols {
		control.Close()
		return fmt.Errorf("no pool: %v %v", answer, err)
	}
	p.control, p.offsets, p.members = control, hello.PoolOffsets, map[uint64]*member{}
	go p.listen(lines)
	return nil
}

// listen forgets the connections that break. It leaves one that is in use open, since that must be reset by the agent.
func (p *pool) listen(lines io.Reader) {
	tell := func(m *member, e agentSays) {
		select {
		case m.first <- e:
		default:
		}
		if e.Event != "listening" {
			delete(p.members, m.id)
			if m.idle {
				m.conn.Close()
			}
			for _, task := range m.tasks {
				p.broke(task)
			}
		}
	}
	for in := json.NewDecoder(lines); ; {
		var e agentSays
		if in.Decode(&e) != nil {
			break
		}
		p.mu.Lock()
		if m := p.members[e.ID]; m != nil {
			tell(m, e)
		}
		p.mu.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.members {
		tell(m, agentSays{Error: "the pool has closed"})
	}
	p.control.Close()
	p.control = nil
}

// take moves an idle connection to the order's coflow, or else asks for a new one.
func (p *pool) take(o order) (*member, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.control == nil {
		if err := p.connect(); err != nil {
			return nil, fmt.Errorf("%s: %w", notOpened, err)
		}
	}
	for _, m := range p.members {
		if m.idle && m.server == o.Spec.server() {
			m.idle, m.tasks = false, append(m.tasks, o.Task)
			m.move(o.Ticket)
			return m, nil
		}
	}
	p.last++
	m := &member{id: p.last, control: p.control, offsets: p.offsets, tasks: []uint32{o.Task}, server: o.Spec.server(), opened: now(), first: make(chan agentSays, 1)}
	p.members[m.id] = m
	m.order("open", fmt.Sprintf(`, "ticket": %q, "host": %q, "port": %d`, o.Ticket, hostName(m.server), tunnelPort))
	return m, nil
}

func (a *app) borrow(ctx context.Context, o order) (*net.TCPConn, func(bool), error) {
	m, err := a.pool.take(o)
	if err != nil {
		return nil, nil, err
	}
	a.log.add(evOpened, o.Task, m.opened, 0, 0, 0)
	if m.conn == nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case e := <-m.first:
			if err = fmt.Errorf("%s: %s %s", notOpened, e.Error, e.Message); e.Event == "listening" {
				m.conn, err = dial(ctx, e.Host, e.Port)
			}
		}
	}
	if err != nil {
		m.order("close", "")
		return nil, nil, err
	}
	a.borrowed.Store(o.Task, m)
	return m.conn, func(ok bool) {
		a.borrowed.Delete(o.Task)
		a.pool.mu.Lock()
		defer a.pool.mu.Unlock()
		m.idle = ok && a.pool.members[m.id] == m
		if m.idle {
			m.park()
		} else {
			m.conn.Close()
		}
	}, nil
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// counted is how every byte is written to a connection, so that a pooled one's client knows its offset.
func (a *app) counted(conn *net.TCPConn, o order) io.Writer {
	m, borrowed := a.borrowed.Load(o.Task)
	if !borrowed {
		return conn
	}
	return writerFunc(func(p []byte) (int, error) {
		n, err := conn.Write(p)
		m.(*member).written += int64(n)
		return n, err
	})
}

// restless now and then parks a client's connection and moves it back, while bytes are under way.
func (a *app) restless(conn *net.TCPConn, o order) io.Writer {
	w := a.counted(conn, o)
	m, borrowed := a.borrowed.Load(o.Task)
	if !borrowed || o.Spec.Early {
		return w
	}
	return writerFunc(func(p []byte) (int, error) {
		n, err := w.Write(p)
		if rand.IntN(4) == 0 {
			m.(*member).park()
			sleep(rand.Int64N(3 * ms))
			m.(*member).move(o.Ticket)
		}
		return n, err
	})
}
