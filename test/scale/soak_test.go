//go:build linux

package scale

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

type job struct {
	ctx      context.Context
	from, to *client.Client
	toName   string
	cf       client.Coflow
	port     uint16
}

var payload = bytes.Repeat([]byte("0123456789abcdef"), 1024)

func (j *job) register(r client.Registration) (err error) {
	j.cf, err = j.from.Register(j.ctx, r)
	return err
}

// move sends a flow whole.
func (j *job) move(flow client.Flow) error {
	w, err := j.from.Send(j.ctx, j.cf.Ticket, flow, j.toName)
	if err != nil {
		return err
	}
	sent := make(chan error, 1)
	go func() { _, err := w.Write(payload); sent <- errors.Join(err, w.Close()) }()
	r, err := j.to.Receive(j.ctx, j.cf.Ticket, flow)
	if err != nil {
		return err
	}
	got, err := io.ReadAll(r)
	if err == nil && !bytes.Equal(got, payload) {
		err = errors.New("wrong bytes")
	}
	return errors.Join(err, r.Close(), <-sent)
}

// begin leaves flow 0 half sent.
func (j *job) begin() (*client.Writer, *client.Reader, error) {
	w, err := j.from.Send(j.ctx, j.cf.Ticket, client.Flow{}, j.toName)
	if err != nil {
		return nil, nil, err
	}
	r, err := j.to.Receive(j.ctx, j.cf.Ticket, client.Flow{})
	if err != nil {
		return nil, nil, err
	}
	go func() { _, _ = w.Write(payload[:100]); _ = w.Flush() }()
	_, err = io.ReadFull(r, make([]byte, 100))
	return w, r, err
}

func (j *job) finish(flows int) error {
	_, err := j.from.SealAndWait(j.ctx, j.cf.ID, client.FirstFlows(flows))
	return err
}

func (j *job) cancel() error {
	_, err := j.from.Cancel(j.ctx, j.cf.ID, "no longer needed")
	return err
}

var habits = map[string]func(*job) error{
	"plain": func(j *job) error {
		return cmp.Or(j.register(client.Registration{}), j.move(client.Flow{}), j.move(client.Flow{ID: 1}), j.finish(2))
	},
	"provisional": func(j *job) error {
		return cmp.Or(j.register(client.Registration{Provisional: true, Hosts: []string{j.toName}}), j.move(client.Flow{}), j.finish(1))
	},
	"retried": func(j *job) error {
		if err := j.register(client.Registration{}); err != nil {
			return err
		}
		w, r, err := j.begin()
		if err != nil {
			return err
		}
		r.Abort("the task died")
		w.Abort("the task died")
		return cmp.Or(j.move(client.Flow{Attempt: 1}), j.finish(1))
	},
	"cancelled": func(j *job) error {
		if err := j.register(client.Registration{}); err != nil {
			return err
		}
		w, r, err := j.begin()
		if err != nil {
			return err
		}
		defer r.Close()
		defer w.Abort("cancelled")
		return j.cancel()
	},
	"abandoned": func(j *job) error {
		return cmp.Or(j.register(client.Registration{IdleTimeout: 10 * time.Second}), j.move(client.Flow{}))
	},
	"no reader": func(j *job) error {
		if err := j.register(client.Registration{}); err != nil {
			return err
		}
		w, err := j.from.Send(j.ctx, j.cf.Ticket, client.Flow{}, j.toName)
		if err != nil {
			return err
		}
		defer w.Abort("cancelled")
		_, _ = w.Write(payload[:100])
		return j.cancel()
	},
	"no writer": func(j *job) error {
		if err := j.register(client.Registration{}); err != nil {
			return err
		}
		r, err := j.to.Receive(j.ctx, j.cf.Ticket, client.Flow{})
		if err != nil {
			return err
		}
		l, err := j.to.Listen(j.ctx, j.cf.Ticket)
		if err != nil {
			return err
		}
		return cmp.Or(j.cancel(), func() error { _ = r.Close(); _ = l.Close(); return nil }())
	},
	"late": func(j *job) error { // a task starts after its coflow was cancelled
		if err := cmp.Or(j.register(client.Registration{}), j.cancel()); err != nil {
			return err
		}
		if w, err := j.from.Send(j.ctx, j.cf.Ticket, client.Flow{}, j.toName); err == nil {
			w.Abort("too late")
		}
		return nil
	},
	"tunnel": func(j *job) error {
		_, err := j.from.Coflow(j.ctx, "", func(s *client.Scope) error {
			conn, err := s.Connect(j.toName, j.port)
			if err != nil {
				return err
			}
			if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, payload) {
				return errors.Join(errors.New("wrong bytes"), err, conn.Close())
			}
			s.ConfirmReceived()
			return errors.Join(conn.CloseWrite(), conn.Close())
		})
		return err
	},
	"tunnel to nobody": func(j *job) error {
		_, _ = j.from.Coflow(j.ctx, "", func(s *client.Scope) error {
			conn, err := s.Connect(j.toName, j.port+1)
			if err == nil {
				_, err = io.Copy(io.Discard, conn)
			}
			return err
		})
		return nil
	},
}

// TestSoak churns coflows of every habit for $SOAK (18m), and prints what each node holds. $HABIT picks one habit,
// and each of its $WORKERS (2) runs ten jobs a second.
func TestSoak(t *testing.T) {
	if os.Getenv("SOAK") == "" {
		t.Skip("set SOAK to how long the soak should run, such as 18m")
	}
	const port, period = 27321, 100 * time.Millisecond
	workersPerHabit, _ := strconv.Atoi(cmp.Or(os.Getenv("WORKERS"), "2"))
	length, err := time.ParseDuration(os.Getenv("SOAK"))
	d := startDev(t, "--hosts", "3", "--tenants", "a,b", "--tunnel-ports", fmt.Sprint(port, "-", port+1))
	d.must(err)
	for _, h := range d.Hosts {
		ip, _, _ := net.SplitHostPort(h.Metrics)
		server, err := net.Listen("tcp", fmt.Sprint(ip, ":", port))
		d.must(err)
		defer server.Close()
		go func() {
			for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
				go func() { _, _ = conn.Write(payload); _ = conn.Close() }()
			}
		}()
	}

	var mu sync.Mutex
	var done int
	failures := map[string]int{}
	var workers sync.WaitGroup
	start := time.Now()
	for name, habit := range habits {
		if only := os.Getenv("HABIT"); only != "" && only != name {
			continue
		}
		for worker := range workersPerHabit {
			config := d.config([]string{"a", "b"}[worker%2])
			workers.Go(func() {
				pace := time.NewTicker(period)
				defer pace.Stop()
				for time.Since(start) < length { // each application has new clients, and runs 20 jobs
					a, b := rand.N(3), rand.N(3)
					config.Agent = d.Hosts[a].Address
					from, _ := client.New(config)
					to := from.OnHost(d.Hosts[b].Address)
					for range 20 {
						<-pace.C
						ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
						err := habit(&job{ctx: ctx, from: from, to: to, toName: d.Hosts[b].Name, port: port})
						cancel()
						mu.Lock()
						done++
						if err != nil {
							failures[name]++
							if failures[name] <= 5 {
								t.Errorf("%v %s: %v", time.Since(start).Round(time.Second), name, err)
							}
						}
						mu.Unlock()
					}
					_, _ = to.Close(), from.Close()
				}
			})
		}
	}
	for at := 30 * time.Second; at <= length+time.Minute; at += 30 * time.Second {
		time.Sleep(at - time.Since(start))
		mu.Lock()
		fmt.Printf("%v: %d coflows, failures %v\n", at, done, failures)
		mu.Unlock()
		for _, n := range append(d.Coordinators[:3:3], d.Hosts...) {
			m := scrape(n.Metrics)
			fmt.Printf("  %s %v rss %.0f MB, next gc %.1f MB, goroutines %.0f, fds %.0f, disk %.1f MB\n", n.Name, at,
				m["process_resident_memory_bytes"]/1e6, m["go_memstats_next_gc_bytes"]/1e6, m["go_goroutines"], m["process_open_fds"], d.diskOf(n.Name)/1e6)
		}
	}
	workers.Wait()
}

// diskOf counts a node's files, with its log.
func (d *dev) diskOf(name string) (total float64) {
	_ = filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && bytes.Contains([]byte(path[len(d.dir):]), []byte("/"+name)) {
			if info, err := entry.Info(); err == nil {
				total += float64(info.Size())
			}
		}
		return nil
	})
	return total
}
