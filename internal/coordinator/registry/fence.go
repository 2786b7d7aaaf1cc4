package registry

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A client that has given up on a request must be sure that no delayed copy of it takes effect later. So each tenant's
// registrations belong to a numbered generation, and raising that number voids all requests that carry an older one.

// Stale is the error for a registration that is not in its tenant's generation. It says nothing about the coflow: a
// client that is still waiting repeats the registration in the current generation.
type Stale struct{ Current coflow.Generation }

func (s *Stale) Error() string {
	return fmt.Sprintf("the tenant's registrations are in generation %d: repeat the call with that", s.Current)
}

// Fence raises a tenant's generation, which voids the registrations that are still on their way. It is the one command
// that takes effect although it returns an error: a Stale, for the registration that asked for it.
type Fence struct {
	Tenant     coflow.Tenant
	Generation coflow.Generation
}

// Screen is the first thing that a leader does with a registration. If the registration asks for the next generation,
// Screen returns a Fence to propose in its place. If it is in any other but the current one, Screen returns a Stale.
func (r *Registry) Screen(t coflow.Tenant, g coflow.Generation) (Command, error) {
	if a := r.tenants[t]; a != nil && g == a.generation+1 {
		return Fence{t, g}, nil
	}
	return nil, r.checkGeneration(t, g)
}

func (r *Registry) checkGeneration(t coflow.Tenant, g coflow.Generation) error {
	if a := r.tenants[t]; a != nil && g != 0 && g != a.generation {
		return &Stale{a.generation}
	}
	return nil
}

func (f Fence) apply(r *Registry, _ coflow.Time) (Coflow, error) {
	a := r.tenants[f.Tenant]
	if a == nil {
		return Coflow{}, fmt.Errorf("%w: there is no tenant %d", ErrNotFound, f.Tenant)
	}
	a.generation = max(a.generation, f.Generation)
	return Coflow{}, &Stale{a.generation}
}
