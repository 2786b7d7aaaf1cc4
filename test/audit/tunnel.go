//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	tunnelPort    = 9000
	agentAPI      = "127.0.0.1:7404"
	shortAndClean = "a connection ended short and clean"
)

// A server is an ordinary TCP server. Each exchange starts with its key, from the client.
type server struct {
	*app
	seen     sync.Map // keys
	arrivals sync.Map // key to chan *net.TCPConn
}

// resetOnClose makes a socket, and those that it accepts, end with a reset unless finish is called. So the death of a
// program cannot pass for a clean end.
func resetOnClose(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		check(syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1}))
	})
}

func finish(conn *net.TCPConn) {
	conn.SetLinger(-1)
	conn.Close()
}

func dial(ctx context.Context, host string, port int) (*net.TCPConn, error) {
	conn, err := (&net.Dialer{Control: resetOnClose}).DialContext(ctx, "tcp", fmt.Sprint(host, ":", port))
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

func (v *server) arrival(key uint64) chan *net.TCPConn {
	c, _ := v.arrivals.LoadOrStore(key, make(chan *net.TCPConn, 4))
	return c.(chan *net.TCPConn)
}

func newServer(a *app, address string, serves bool) *server {
	v := &server{app: a}
	if serves {
		l := must((&net.ListenConfig{Control: resetOnClose}).Listen(context.Background(), "tcp", fmt.Sprint(address, ":", tunnelPort)))
		go func() {
			for {
				go v.greet(must(l.Accept()).(*net.TCPConn))
			}
		}()
	}
	return v
}

func (v *server) greet(conn *net.TCPConn) {
	var key uint64
	if binary.Read(conn, binary.LittleEndian, &key) != nil {
		conn.Close()
	} else if _, twice := v.seen.LoadOrStore(key, true); twice {
		v.log.add(evWrong, 0, now(), now(), 0, 0)
	} else {
		v.arrival(key) <- conn
		time.AfterFunc(10*time.Second, func() { // its task died with an earlier process, and its coflow waits for a reader
			select {
			case conn := <-v.arrival(key):
				conn.Close()
			default:
			}
		})
	}
}

func (v *server) serve(ctx context.Context, o order) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case conn := <-v.arrival(o.Key):
		if o.Spec.Pull {
			v.say(reply{Task: o.Task, Begun: true})
		}
		err := v.exchange(ctx, conn, o)
		if err == nil && o.Spec.Via == viaPool {
			go v.greet(conn)
		}
		return err
	}
}

// call is the client's side of an exchange.
func (a *app) call(ctx context.Context, o order) error {
	open := map[string]func(context.Context, order) (*net.TCPConn, func(ok bool), error){
		viaTunnel: openTunnel, viaPool: a.borrow, inPlace: claim, unclaimed: dialServer}[o.Spec.Via]
	conn, release, err := open(ctx, o)
	if err != nil {
		return err
	}
	if err = binary.Write(a.counted(conn, o), binary.LittleEndian, o.Key); err == nil {
		err = a.exchange(ctx, conn, o)
	} else {
		conn.Close()
	}
	release(err == nil)
	return err
}

// exchange moves a flow over a connection, as its writer or its reader. The reader answers with the key, unless it has
// half-closed. It leaves open only a pooled connection that has worked.
func (a *app) exchange(ctx context.Context, conn *net.TCPConn, o order) error {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	side := a.answer
	if o.Op == "send" {
		side = a.ask
	}
	err := side(conn, o)
	if err != nil {
		conn.Close()
	} else if o.Spec.Via != viaPool {
		finish(conn)
	}
	return err
}

func (a *app) ask(conn *net.TCPConn, o order) error {
	var w io.Writer = conn
	var r io.Reader = conn
	if o.Spec.Via == viaPool {
		w, r = a.restless(conn, o), io.LimitReader(conn, 8)
	}
	if err := a.write(w, o); err != nil {
		return err
	}
	if o.Spec.Via != viaPool {
		if err := conn.CloseWrite(); err != nil {
			return err
		}
	} else if o.Spec.Half {
		return nil
	}
	back, err := io.ReadAll(r)
	if err != nil || o.Spec.Half && len(back) == 0 {
		return err
	}
	if len(back) != 8 || binary.LittleEndian.Uint64(back) != o.Key {
		return fmt.Errorf("%s: the answer has %d bytes", shortAndClean, len(back))
	}
	a.log.add(evSuccess, o.Task, now(), 0, 0, 0)
	return nil
}

func (a *app) answer(conn *net.TCPConn, o order) error {
	var r io.Reader = conn
	if o.Spec.Via == viaPool {
		r = io.LimitReader(conn, o.Spec.Size)
	} else if o.Spec.Half {
		if err := conn.CloseWrite(); err != nil {
			return err
		}
	}
	if err := a.read(r, o); err != nil || o.Spec.Half {
		return err
	}
	return binary.Write(a.counted(conn, o), binary.LittleEndian, o.Key)
}

// An agentSays is an answer or an event of the agent's API.
type agentSays struct {
	Event, Host, Error, Message string
	Port                        int
	ID                          uint64
	PoolOffsets                 bool `json:"pool_offsets"`
}

// callAgent returns the first line of the answer, and leaves the request open.
func callAgent(ctx context.Context, path, body string) (agentSays, io.Closer, error) {
	var first agentSays
	req := must(http.NewRequestWithContext(ctx, "POST", "http://"+agentAPI+path, strings.NewReader(body)))
	req.Close = true
	answer, err := http.DefaultClient.Do(req)
	if err != nil {
		return first, nil, fmt.Errorf("%s: %w", notOpened, err)
	}
	if err := json.NewDecoder(answer.Body).Decode(&first); err != nil || first.Error != "" {
		answer.Body.Close()
		return first, nil, fmt.Errorf("%s: %s %s %v", notOpened, first.Error, first.Message, err)
	}
	return first, answer.Body, nil
}

const notOpened = "not opened"

func openTunnel(ctx context.Context, o order) (*net.TCPConn, func(bool), error) {
	port, request, err := callAgent(ctx, "/v1/tunnel",
		fmt.Sprintf(`{"ticket": %q, "host": %q, "port": %d, "once": true, "any_user": true}`, o.Ticket, hostName(o.Spec.server()), tunnelPort))
	if err != nil {
		return nil, nil, err
	}
	conn, err := dial(ctx, port.Host, port.Port)
	if err != nil {
		request.Close()
	}
	return conn, func(bool) { request.Close() }, err
}

func dialServer(ctx context.Context, o order) (*net.TCPConn, func(bool), error) {
	conn, err := dial(ctx, hostAddress(o.Spec.server()), tunnelPort)
	return conn, func(bool) {}, err
}

func claim(ctx context.Context, o order) (*net.TCPConn, func(bool), error) {
	conn, err := dial(ctx, hostAddress(o.Spec.server()), tunnelPort)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", notOpened, err)
	}
	_, request, err := callAgent(ctx, "/v1/claim", fmt.Sprintf(`{"ticket": %q, "local": %q, "remote": %q}`, o.Ticket, conn.LocalAddr(), conn.RemoteAddr()))
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	request.Close()
	return conn, func(bool) {}, nil
}
