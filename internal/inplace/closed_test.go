package inplace_test

import (
	"context"
	"flag"
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

var long = flag.Bool("long", false, "keep an answer unread for over a minute")

// leaveUnread shuts both ends down for writing, with an answer in the client's socket, and seals the coflow.
func (b *testbed) leaveUnread(p pair, cf client.Coflow) {
	b.claim(p, cf)
	p.client.CloseWrite()
	must(io.ReadAll(p.server))
	must(p.server.Write([]byte("answer")))
	p.server.Close()
	b.seal(cf)
	b.expectActive(cf)
}

func TestClosingAHalfClosedSocketNeedsNoRelease(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.connect(0, 1)
	b.leaveUnread(p, cf)
	must(io.ReadAll(p.client))
	p.client.Close()
	ctx, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	_, err := b.job.Wait(ctx, cf.ID)
	b.check(err)
}

func TestSilenceIsNoAcknowledgement(t *testing.T) {
	patience := 3 * time.Second
	if *long {
		patience = 70 * time.Second
	}
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := must(b.job.Register(b.ctx, client.Registration{IdleTimeout: patience + 5*time.Second}))
	b.leaveUnread(b.connect(0, 1), cf)
	ended, err := b.job.Wait(b.ctx, cf.ID)
	if ended.State != client.Failed {
		t.Errorf("with its answer unread the coflow is %v: %v", ended.State, err)
	}
}
