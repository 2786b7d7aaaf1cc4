package doctor

import (
	"context"
	"errors"

	"github.com/shufflefair/shufflefair/client"
)

var errNoRoom = errors.New("the tenant has no room for a test coflow: see `shufflefair tenant list`, or use another's token")

// withCoflow runs a test in a coflow, and leaves that neither active nor queued.
func (e *examination) withCoflow(ctx context.Context, r client.Registration, test func(client.Coflow) error) error {
	admission, stop := context.WithTimeout(ctx, callTimeout)
	defer stop()
	cf, err := e.client.Register(admission, r)
	if cf.ID != 0 {
		defer e.cancel(ctx, cf.ID)
	}
	switch {
	case cf.State == client.Queued || errors.As(err, new(*client.Refusal)):
		return errNoRoom
	case err != nil:
		return err
	}
	return test(cf)
}

func (e *examination) cancel(ctx context.Context, id client.ID) {
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer stop()
	_, _ = e.client.Cancel(ctx, id, "the doctor has finished with it") // The coflow is complete, or else it expires.
}
