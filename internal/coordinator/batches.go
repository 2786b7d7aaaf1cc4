package coordinator

import "sync"

// batches lets any number of calls share one goroutine, and one turn at something slow.
type batches[T any] struct {
	mu      sync.Mutex
	waiting []T // The bounds on calls limit this list.
	running bool
}

// add does not wait. Its item goes into a batch that begins later, and only one batch is served at a time.
// Every call must pass the same serve.
func (b *batches[T]) add(item T, serve func([]T)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, item)
	if !b.running {
		b.running = true
		go func() {
			for batch := b.take(); len(batch) > 0; batch = b.take() {
				serve(batch)
			}
		}()
	}
}

func (b *batches[T]) take() (batch []T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch, b.waiting = b.waiting, nil
	b.running = len(batch) > 0
	return batch
}
