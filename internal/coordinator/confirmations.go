package coordinator

import "sync"

// confirmations lets any number of reads share one check that this member still leads, and one goroutine.
type confirmations struct {
	confirm func() error

	mu      sync.Mutex
	waiting []func(error) // the bounds on calls limit it
	running bool
}

// after calls read with the outcome of a check that begins later than this call. It does not wait.
func (c *confirmations) after(read func(error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting = append(c.waiting, read); !c.running {
		c.running = true
		go c.run()
	}
}

func (c *confirmations) run() {
	for {
		c.mu.Lock()
		reads := c.waiting
		c.waiting, c.running = nil, len(reads) > 0
		c.mu.Unlock()
		if len(reads) == 0 {
			return
		}
		err := c.confirm()
		for _, read := range reads {
			read(err)
		}
	}
}
