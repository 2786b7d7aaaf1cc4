//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A flow says what the two applications do.
type flow struct {
	Src, Dst int
	Size     int64 // or, with Until, endless
	Until    int64
	Mortal   bool   // on workers that get killed
	Reader   string // "" reads at once; "slow" naps; "last" dawdles before the last byte; "confirm" before it confirms
	Flaw     string // the sender spoils the bytes on purpose, and the check must notice
	Listen   bool   // the receiver accepts whatever comes
	Dawdle   int64  // how much longer than usual a "last" reader dawdles
	Waves    bool   // the writer rests for seconds between bursts
	Again    bool   // once it has arrived, it is sent again between other hosts
	Early    bool   // the coflow is sealed as soon as the last attempt has delivered a byte

	Via  string // "" for a stream; otherwise it is an ordinary TCP connection
	Pull bool   // the reader is the one that connects
	Half bool   // the writer gets no answer; outside a pool, the reader first shuts down its writing
}

const viaTunnel, viaPool, inPlace, unclaimed = "tunnel", "pool", "in place", "unclaimed"

func (f flow) connection() bool { return f.Via != "" }

func (f flow) server() int {
	if f.Pull {
		return f.Src
	}
	return f.Dst
}

func (f flow) entrance() int { return f.Src + f.Dst - f.server() }

type order struct {
	Op             string // send, recv, abort
	Task           uint32
	Tenant, Ticket string
	Flow           client.Flow
	Key            uint64
	Spec           flow
}

type reply struct {
	Task  uint32
	Begun bool
	Broke bool // the pooled connection that the task had used has ended
	Err   string
}

// content fills p with the bytes from off on of the stream that key names. It needs 16 spare bytes.
func content(scratch []byte, key uint64, off int64, n int) []byte {
	skip := int(off & 7)
	for i, word := 0, uint64(off>>3); i < skip+n; i, word = i+8, word+1 {
		z := key + word*0x9e3779b97f4a7c15
		z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
		binary.LittleEndian.PutUint64(scratch[i:], z^z>>27)
	}
	return scratch[skip : skip+n]
}

// An app is a worker from the inside: a process that sends and receives as it is told, and records it.
type app struct {
	log *eventLog
	mu  sync.Mutex
	out *json.Encoder

	listeners, accepted sync.Map // by ticket; by ticket and flow

	pool     pool
	borrowed sync.Map // task to *member
}

func (a *app) say(r reply) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.out.Encode(r)
}

func workerMain(dir, socket, logPath, address string, serves bool) {
	a := &app{log: openLog(logPath), out: json.NewEncoder(os.Stdout)}
	a.pool.broke = func(task uint32) { a.say(reply{Task: task, Broke: true}) }
	go func() {
		for os.Getenv("AUDIT_STORY") == "" {
			t := now()
			sleep(2 * ms)
			if late := now(); late-t > 5*ms {
				a.log.add(evStall, 0, t+2*ms, late, 0, 0)
			}
		}
	}()
	root := must(client.New(client.Config{Coordinators: []string{"127.0.0.1:1"}, Token: "unused", CA: must(os.ReadFile(dir + "/ca.pem"))}))
	sessions := map[string]*client.Client{}
	var cancels sync.Map
	server := newServer(a, address, serves)
	for in := json.NewDecoder(os.Stdin); ; {
		var o order
		if in.Decode(&o) != nil {
			return
		}
		if o.Op == "abort" {
			if cancel, ok := cancels.Load(o.Task); ok {
				cancel.(context.CancelFunc)()
			}
			continue
		}
		if sessions[o.Tenant] == nil {
			sessions[o.Tenant] = root.OnHost(socket)
		}
		c := sessions[o.Tenant]
		ctx, cancel := context.WithCancel(context.Background())
		cancels.Store(o.Task, cancel)
		go func() {
			defer cancels.Delete(o.Task)
			defer cancel()
			var err error
			switch {
			case o.Spec.connection() && (o.Op == "recv") == o.Spec.Pull:
				err = a.call(ctx, o)
			case o.Spec.connection():
				err = server.serve(ctx, o)
			case o.Op == "send":
				err = a.send(ctx, c, o)
			default:
				err = a.receive(ctx, c, o)
			}
			r := reply{Task: o.Task}
			if err != nil {
				r.Err = err.Error()
				if errors.Is(err, client.ErrCoflowEnded) {
					r.Err = "ended: " + r.Err
				}
			}
			a.say(r)
		}()
	}
}

func (a *app) send(ctx context.Context, c *client.Client, o order) error {
	w, err := c.Send(ctx, o.Ticket, o.Flow, hostName(o.Spec.Dst))
	if err != nil {
		return err
	}
	if err := a.write(w, o); err != nil {
		w.Abort(err.Error())
		return err
	}
	if err := w.Close(); err != nil {
		return err
	}
	a.log.add(evSuccess, o.Task, now(), 0, 0, 0)
	return nil
}

func (a *app) write(w io.Writer, o order) error {
	f, most := o.Spec, int64(128<<10)
	if f.Until == 0 {
		most = min(most, f.Size)
	}
	scratch := make([]byte, most+16)
	for off := int64(0); off < f.Size || now() < f.Until; {
		n := 1 + rand.Int64N(most)
		if f.Until == 0 {
			n = min(n, f.Size-off)
		}
		from := off
		if f.Flaw == "repeat" && off > 0 {
			from--
		}
		p := content(scratch, o.Key, from, int(n))
		if f.Flaw == "flip" && off+n == f.Size {
			p[n-1] ^= 1
		}
		a.log.add(evWrite, o.Task, now(), 0, off, n)
		if _, err := w.Write(p); err != nil {
			return err
		}
		clear(p) // Write promises not to keep it
		off += n
		if f.Waves && rand.IntN(16) == 0 {
			sleep(rand.Int64N(3 * sec))
		}
	}
	return nil
}

func (a *app) receive(ctx context.Context, c *client.Client, o order) error {
	var options []client.ReceiveOption
	if o.Spec.Reader == "confirm" {
		options = append(options, client.ConfirmExplicitly)
	}
	open := c.Receive
	if o.Spec.Listen {
		open = func(ctx context.Context, _ string, _ client.Flow, _ ...client.ReceiveOption) (*client.Reader, error) {
			return a.accept(ctx, c, o)
		}
	}
	r, err := open(ctx, o.Ticket, o.Flow, options...)
	if err != nil {
		return err
	}
	defer r.Close()
	if err := a.read(r, o); err != nil || o.Spec.Reader != "confirm" {
		return err
	}
	sleep(rand.Int64N(1500 * ms))
	a.log.add(evConfirm, o.Task, now(), 0, 0, 0)
	return r.Confirm(ctx)
}

// accept waits for a flow to come out of its coflow's listener, which stays open to see that none comes twice.
func (a *app) accept(ctx context.Context, c *client.Client, o order) (*client.Reader, error) {
	type key struct {
		ticket string
		flow   client.Flow
	}
	box := func(f client.Flow) chan *client.Reader {
		box, _ := a.accepted.LoadOrStore(key{o.Ticket, f}, make(chan *client.Reader, 1))
		return box.(chan *client.Reader)
	}
	mine, fail := context.WithCancelCause(context.Background())
	listening, exists := a.listeners.LoadOrStore(o.Ticket, mine)
	if exists {
		fail(nil)
	} else {
		go func() {
			l, err := c.Listen(context.Background(), o.Ticket)
			for seen := map[client.Flow]bool{}; err == nil; {
				var r *client.Reader
				if r, err = l.Accept(); err == nil && seen[r.Flow()] {
					a.log.add(evWrong, 0, now(), now(), 0, 0)
				} else if err == nil {
					seen[r.Flow()] = true
					box(r.Flow()) <- r
					time.AfterFunc(10*time.Second, func() { // its task died with an earlier process
						select {
						case r := <-box(r.Flow()):
							r.Abort(killed)
						default:
						}
					})
				}
			}
			fail(err)
		}()
	}
	over := listening.(context.Context)
	select {
	case r := <-box(o.Flow):
		return r, nil
	case <-over.Done():
		return nil, context.Cause(over)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *app) read(r io.Reader, o order) error {
	f, most := o.Spec, int64(128<<10)
	if f.Until == 0 {
		most = min(most, f.Size+1)
	}
	buf, scratch := make([]byte, most), make([]byte, most+16)
	for off := int64(0); ; {
		p := buf
		switch {
		case f.Reader == "slow":
			sleep(rand.Int64N(30 * ms))
			p = p[:1+rand.Int64N(most)]
			if rand.IntN(40) == 0 {
				sleep(rand.Int64N(2 * sec))
			}
		case f.Reader == "last" && off < f.Size-1:
			p = p[:min(most, f.Size-1-off)]
		case f.Reader == "last" && off == f.Size-1:
			sleep(f.Dawdle + rand.Int64N(1500*ms))
		}
		from := now()
		n, err := r.Read(p)
		to := now()
		a.log.add(evRead, o.Task, from, to, off, int64(n))
		if !bytes.Equal(p[:n], content(scratch, o.Key, off, n)) {
			a.log.add(evWrong, o.Task, to, to, off, int64(n))
		}
		if off == 0 && n > 0 {
			a.say(reply{Task: o.Task, Begun: true})
		}
		off += int64(n)
		if err == io.EOF {
			a.log.add(evEOF, o.Task, from, to, off, 0)
			return nil
		} else if err != nil {
			return err
		}
	}
}
