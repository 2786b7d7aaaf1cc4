//go:build linux

package disks

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func (s *site) socket(host string) string { return filepath.Join(s.home(host), "agent.sock") }

// follower is a client that takes the authorities from the administrator's ca.pem at each connection.
func (s *site) follower() *client.Client {
	config := s.clientConfig("search")
	config.CurrentCA = func() []byte { return s.read(s.path("ca.pem")) }
	return s.connectWith(config)
}

// traffic runs small shuffles one after another. stop says how many completed, the longest one's time, and the failures.
func (s *site) traffic() (stop func() (done int, longest time.Duration, failures []error)) {
	c := s.follower()
	ctx, cancel := context.WithTimeout(s.Context(), 3*time.Minute)
	var running sync.WaitGroup
	var done int
	var longest time.Duration
	var failures []error
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			one, cancel := context.WithTimeout(s.Context(), 20*time.Second)
			cf, err := c.Register(one, client.Registration{})
			if err == nil {
				err = s.transfer(one, c, cf, strings.Repeat(cf.Name, 2000))
			}
			if err == nil {
				_, err = c.SealAndWait(one, cf.ID, client.FirstFlows(1))
			}
			cancel()
			longest = max(longest, time.Since(began))
			if err != nil {
				failures = append(failures, fmt.Errorf("%s, coflow %d: %w", began.Format("15:04:05.000"), cf.ID, err))
			} else {
				done++
			}
		}
	})
	s.Cleanup(func() { cancel(); running.Wait() })
	return func() (int, time.Duration, []error) { cancel(); running.Wait(); return done, longest, failures }
}

// longFlow keeps flow 0 moving from h0 to h1, and checks every byte. finish ends it, and gives the bytes and the longest pause,
// without the time for which this process itself stood still.
func (s *site) longFlow(c *client.Client, cf client.Coflow) (finish func() (int64, time.Duration, error)) {
	ctx := s.within(3 * time.Minute)
	w, err := c.OnHost(s.socket("h0")).Send(ctx, cf.Ticket, client.Flow{}, "h1")
	s.must(err)
	r, err := c.OnHost(s.socket("h1")).Receive(ctx, cf.Ticket, client.Flow{})
	s.must(err)
	piece := func(n int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%08d", n), 1024) }
	enough, sent, read := make(chan struct{}), make(chan error, 1), make(chan error, 1)
	var written, got int
	var gaps []span
	sleep, stalls := s.watchStalls()
	go func() {
		for {
			sleep(5 * time.Millisecond)
			select {
			case <-enough:
				sent <- w.Close()
				return
			default:
			}
			if _, err := w.Write(piece(written)); err != nil {
				sent <- err
				return
			}
			written++
		}
	}()
	go func() {
		buffer := piece(0)
		for last := clock.Now(); ; got++ {
			if _, err := io.ReadFull(r, buffer); err != nil {
				read <- err
				return
			} else if !bytes.Equal(buffer, piece(got)) {
				read <- fmt.Errorf("piece %d is wrong", got)
				return
			}
			now := clock.Now()
			gaps, last = append(gaps, span{last, now}), now
		}
	}()
	return func() (int64, time.Duration, error) {
		close(enough)
		sendErr, readErr := <-sent, <-read
		pause, stalled := time.Duration(0), stalls()
		for _, gap := range gaps {
			length, left := gap.to-gap.from, gap.without(stalled)
			pause = max(pause, left)
			if length > time.Second/2 {
				began := time.Now().Add(gap.from - clock.Now())
				s.Logf("no piece came for %v from %s, and this process stood still for %v of that", length, began.Format("15:04:05.000"), length-left)
			}
		}
		if sendErr != nil || readErr != io.EOF || got != written {
			return 0, pause, fmt.Errorf("%d pieces written (%v), and %d read (%v)", written, sendErr, got, readErr)
		}
		return int64(got) * 8192, pause, nil
	}
}

// doctor returns whether it passed, and the findings that are not good.
func (s *site) doctor(flags ...string) (bool, string) {
	out, err := s.try(append([]string{"doctor"}, flags...)...)
	var bad []string
	for line := range strings.Lines(out) {
		if word := strings.ToLower(strings.TrimSpace(line)); !strings.HasPrefix(word, "ok") && !strings.HasPrefix(word, "skip") {
			bad = append(bad, strings.TrimSpace(line))
		}
	}
	return err == nil, strings.Join(bad, " | ")
}

func field(s *site, object, name string) string {
	var fields map[string]any
	s.must(json.Unmarshal([]byte(object), &fields))
	return fmt.Sprint(fields[name])
}
