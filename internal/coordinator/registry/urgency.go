package registry

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// SetUrgency changes that of an unfinished coflow, and leaves an ended one as it is.
type SetUrgency struct {
	By      Caller
	Coflow  coflow.ID
	Urgency coflow.Urgency
}

func checkUrgency(u coflow.Urgency) error {
	if u >= coflow.Urgencies {
		return fmt.Errorf("%w urgency: use urgent, normal or background", ErrInvalid)
	}
	return nil
}

func (s SetUrgency) apply(r *Registry, _ coflow.Time) (Coflow, error) {
	if err := checkUrgency(s.Urgency); err != nil {
		return Coflow{}, err
	}
	c, err := r.find(s.By, s.Coflow)
	if err != nil {
		return Coflow{}, err
	}
	if !c.State.Ended() && c.Urgency != s.Urgency {
		c.Urgency = s.Urgency
		if c.State == coflow.Active {
			r.announce(c, false)
		}
	}
	return c.Coflow, nil
}
