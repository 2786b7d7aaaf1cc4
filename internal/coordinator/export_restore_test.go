package coordinator

import (
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// BackUpState returns what puts the registry back as it is now, in a new epoch and era.
func (c *Coordinator) BackUpState() (restore func() error) { return c.BackUpStateFor(replica.Era) }

// BackUpStateFor is like BackUpState, for restores by another clock.
func (c *Coordinator) BackUpStateFor(era func() uint64) (restore func() error) {
	defer c.state.lock()()
	data := c.state.registry.Snapshot().Encode()
	return func() error {
		r, err := registry.Restore(data)
		if err != nil {
			return err
		}
		first := restoration(r.Setup(), era())
		first.Epoch = c.Setup().Epoch + 1
		_, err = r.Apply(wallTime(), first)
		defer c.state.lock()()
		c.state.registry = r
		c.state.publish()
		return err
	}
}
