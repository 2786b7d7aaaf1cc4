package inplace_test

import (
	"errors"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Most of so many connections have no standing grant, and a socket that is gone gives no credit.
func TestAnUnclaimedWriteToAPeerThatHasClosedFails(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	var pairs []pair
	for range 100 {
		p := b.connect(0, 1)
		b.transfer(p.client, p.server, 100)
		pairs = append(pairs, p)
	}
	var writers sync.WaitGroup
	for i, p := range pairs {
		closer, writer := p.server, p.client
		if i%2 == 0 {
			closer, writer = writer, closer
		}
		writers.Go(func() {
			closer.Close()
			must(io.ReadAll(writer))
			writer.SetDeadline(time.Now().Add(20 * time.Second))
			_, err := io.Copy(writer, noise())
			if errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

// The server's agent takes up the offers that have piled up in any order. The first claim ends unanswered, and its slot with it.
func TestALateOfferOfAnEarlierClaimStallsNothing(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	b.claim(b.connect(0, 1), cf)
	resume := b.inject(fault.PauseAgent, 1)
	var pairs []pair
	var refused, claimed sync.WaitGroup
	for range 50 {
		p := b.connect(0, 1)
		pairs = append(pairs, p)
		refused.Add(1)
		claimed.Go(func() {
			err := b.caller(0).Claim(b.ctx, p.claimFor(cf))
			refused.Done()
			for err != nil && b.ctx.Err() == nil {
				err = b.caller(0).Claim(b.ctx, p.claimFor(cf))
			}
		})
	}
	b.eventually("all are offered", func() bool { return b.metric(0, "in_place_connections") == "51" })
	b.inject(fault.KillAgent, 0)()
	refused.Wait()
	time.Sleep(4 * time.Second)
	resume()
	claimed.Wait()
	for _, p := range pairs {
		p.server.SetDeadline(time.Now().Add(15 * time.Second))
		b.transfer(p.client, p.server, 10_000)
	}
}
