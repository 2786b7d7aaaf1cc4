package coordinator

import (
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// BackUpState returns what puts the registry back as it is now, in a new epoch and era.
func (c *Coordinator) BackUpState() (restore func() error) {
	defer c.state.lock()()
	data := c.state.registry.Snapshot().Encode()
	return func() error {
		r, err := registry.Restore(data)
		if err != nil {
			return err
		}
		_, err = r.Apply(wallTime(), registry.Configure{Revision: r.Setup().Revision, Epoch: c.Setup().Epoch + 1, Era: replica.Era()})
		defer c.state.lock()()
		c.state.registry = r
		c.state.publish()
		return err
	}
}
