package issuer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// refreshPeriod is how long a key that its issuer has withdrawn may still work.
	refreshPeriod = 5 * time.Minute
	// leastRefreshGap keeps forged tokens from making a coordinator flood the issuer.
	leastRefreshGap = 2 * time.Second
)

// A feed refreshes the keys at one URL, so that an issuer that hangs delays no other. The lock of Issuers guards it.
type feed struct {
	wanted    chan struct{}      // asks for a refresh
	refreshed chan struct{}      // closed at the end of the next refresh that begins
	stop      context.CancelFunc // nil until Run has started the feed
}

// A staleError may go away once the keys at its URL have been fetched again.
type staleError struct {
	error
	url string
}

func (e staleError) Unwrap() error { return e.error }

// Run keeps the keys fresh until ctx ends.
func (s *Issuers) Run(ctx context.Context) {
	var feeding sync.WaitGroup
	defer feeding.Wait()
	for {
		select {
		case <-s.changed:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		for url, f := range s.feeds {
			if f.stop == nil {
				var own context.Context
				own, f.stop = context.WithCancel(ctx)
				feeding.Go(func() { s.runFeed(own, url, f) })
			}
		}
		s.mu.Unlock()
	}
}

// setFeeds leaves one feed for each of the issuers' URLs, and has them all refresh. The caller holds the lock.
func (s *Issuers) setFeeds(issuers []registry.Issuer) {
	former := s.feeds
	s.feeds = map[string]*feed{}
	for _, i := range issuers {
		f := former[i.URL]
		if f == nil {
			f = &feed{wanted: make(chan struct{}, 1), refreshed: make(chan struct{})}
		}
		s.feeds[i.URL] = f
		clock.Wake(f.wanted)
	}
	for url, f := range former {
		if s.feeds[url] == nil {
			close(f.refreshed)
			if f.stop != nil {
				f.stop()
			}
		}
	}
	clock.Wake(s.changed)
}

func (s *Issuers) runFeed(ctx context.Context, url string, f *feed) {
	for {
		select {
		case <-f.wanted:
		case <-time.After(refreshPeriod):
		case <-ctx.Done():
		}
		s.mu.Lock()
		if ctx.Err() != nil { // Under the lock, so that only setFeeds closes the last channel.
			s.mu.Unlock()
			return
		}
		refreshed := f.refreshed
		f.refreshed = make(chan struct{})
		s.mu.Unlock()
		s.refresh(ctx, url)
		close(refreshed)
		clock.Pause(ctx, leastRefreshGap)
	}
}

func (s *Issuers) refresh(ctx context.Context, url string) {
	issuers := slices.DeleteFunc(slices.Clone(s.current.Load().issuers), func(i registry.Issuer) bool { return i.URL != url })
	fetched := &issuerSet{issuers: issuers, verifiers: make([]*oidc.IDTokenVerifier, len(issuers))}
	var fetching sync.WaitGroup
	for n, i := range issuers {
		fetching.Go(func() {
			var err error
			fetched.verifiers[n], err = verifierFor(ctx, i)
			if err != nil && ctx.Err() == nil {
				s.log.Warn("cannot refresh an issuer's keys, so any earlier ones stay in use", "error", err)
			}
		})
	}
	fetching.Wait()

	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.current.Load() // The set may have changed during the fetch.
	next := &issuerSet{issuers: old.issuers, verifiers: make([]*oidc.IDTokenVerifier, len(old.issuers))}
	next.takeVerifiers(fetched)
	next.takeVerifiers(old)
	s.current.Store(next)
}

// askForKeys starts a refresh that may mend an error of Identify. It returns a channel that is closed after that, or nil if none can.
func (s *Issuers) askForKeys(refusal error) <-chan struct{} {
	stale, is := errors.AsType[staleError](refusal)
	if !is {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.feeds[stale.url]
	if f == nil {
		return nil
	}
	clock.Wake(f.wanted)
	return f.refreshed
}

// AwaitRefresh takes an error of Identify. It returns once the keys that might mend it have been fetched again, or could not
// be, or ctx has ended.
func (s *Issuers) AwaitRefresh(ctx context.Context, refusal error) {
	if refreshed := s.askForKeys(refusal); refreshed != nil {
		select {
		case <-refreshed:
		case <-ctx.Done():
		}
	}
}
