package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A full disk still takes empty files. So a member that stops with one keeps its consensus.Output.Departure in their names,
// each of which has the time in nanoseconds and one witness.
const departureName = "left.%d.%s"

func (r *Replica) saveDeparture(state *consensus.HardState) {
	save := func() error {
		for _, w := range state.Witnesses {
			if err := os.WriteFile(filepath.Join(r.cfg.Dir, fmt.Sprintf(departureName, state.Left.UnixNano(), w.Name)), nil, 0o600); err != nil {
				return err
			}
		}
		return durable.SyncDir(r.cfg.Dir)
	}
	if err := save(); err != nil {
		r.cfg.Logger.Warn("cannot save a shutdown notice, so the next run may wait for all other members", "error", err)
		return
	}
	r.step((*consensus.Node).DepartureSaved)
}

// readDeparture adds the last run's to its state.
func (d *directory) readDeparture(state *consensus.HardState) error {
	names, err := d.lock.Readdirnames(0)
	if err != nil {
		return errors.Join(err, d.close())
	}
	var witnesses []Member
	for _, name := range names {
		var left int64
		var witness Member
		if _, err := fmt.Sscanf(name, departureName, &left, &witness.Name); err == nil {
			witnesses, d.departure = append(witnesses, witness), append(d.departure, name)
			state.Witnesses, state.Left = witnesses, time.Unix(0, left)
		}
	}
	return nil
}

// dropDeparture follows a write, which has put what is left of it into the log.
func (d *directory) dropDeparture() error {
	if d.departure == nil {
		return nil
	}
	for _, name := range d.departure {
		if err := os.RemoveAll(filepath.Join(d.lock.Name(), name)); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(d.lock.Name()); err != nil {
		return err
	}
	d.departure = nil
	return nil
}
