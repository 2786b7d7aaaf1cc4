package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

type adminService struct{ *Coordinator }

// applyChange makes an administrator's change, unless an earlier copy of the call has.
func (s adminService) applyChange(ctx context.Context, what string, edit func(*registry.Setup, *registry.Configure) error) (*registry.Setup, error) {
	return s.applyCopy(ctx, what, "", func(old *registry.Setup, change *registry.Configure) error {
		if _, done := old.Call(callOf(ctx).id); done {
			return nil
		}
		return edit(old, change)
	})
}

// addToken is applyChange for a call that makes a token. Nobody has heard the token that an earlier copy made, so edit is
// given a test for that one, and must drop it.
func (s adminService) addToken(ctx context.Context, what string, token trust.TokenHash,
	edit func(old *registry.Setup, change *registry.Configure, unheard func(registry.TokenHash) bool) error,
) error {
	_, err := s.applyCopy(ctx, what+" "+token.ID(), token.ID(), func(old *registry.Setup, change *registry.Configure) error {
		earlier, _ := old.Call(callOf(ctx).id)
		return edit(old, change, func(t registry.TokenHash) bool { return trust.TokenHash(t).ID() == earlier.Token })
	})
	return err
}

// applyCopy makes the change that one copy of a call asks for, remembers the call with the token that it makes, and logs it.
func (s adminService) applyCopy(ctx context.Context, what, token string, edit func(*registry.Setup, *registry.Configure) error) (*registry.Setup, error) {
	call := callOf(ctx)
	if err := call.raiseGeneration(ctx); err != nil {
		return nil, err
	}
	setup, err := call.term.reconfigure(ctx, func(old *registry.Setup, change *registry.Configure) error {
		if err := cmp.Or(call.checkToken(), call.checkGeneration(old)); err != nil {
			return err
		}
		if call.id != 0 {
			change.Calls = []registry.AdminCall{{ID: call.id, Token: token}}
		}
		return edit(old, change)
	})
	if err == nil {
		s.log.Info("an administrator "+what, "from", call.from, "revision", setup.Revision)
	}
	return setup, err
}

// The three update functions overwrite a value only if the request gives one.

func update[T any](value, given *T) {
	if given != nil {
		*value = *given
	}
}

func updateCount(value *int, given *uint32) {
	if given != nil {
		*value = int(*given)
	}
}

func updateDuration(value *time.Duration, given *durationpb.Duration) {
	if given != nil {
		*value = given.AsDuration()
	}
}

func (s adminService) UpdateSettings(ctx context.Context, request *apiv1.UpdateSettingsRequest) (*apiv1.UpdateSettingsResponse, error) {
	setup, err := s.applyChange(ctx, "changed the settings", func(old *registry.Setup, change *registry.Configure) (err error) {
		change.Settings = new(old.Settings)
		change.Limits = new(old.Limits)
		if given, settings := request.Settings, change.Settings; given != nil {
			update(&settings.Slice, given.Slice)
			update(&settings.Scale, given.Scale)
			updateDuration(&settings.Lease, given.Lease)
			updateDuration(&settings.ShareLag, given.ShareLag)
			if given.Policy != nil {
				settings.Policy, err = coflow.ParsePolicy(*given.Policy)
				if err != nil {
					return invalid("settings: %v", err)
				}
			}
			if given.Mode != nil {
				settings.Mode, err = coflow.ParseMode(*given.Mode)
				if err != nil {
					return invalid("settings: %v", err)
				}
				change.Hosts = withoutOwnModes(old.Hosts)
			}
		}
		if given, limits := request.Limits, change.Limits; given != nil {
			updateCount(&limits.Active, given.Active)
			updateCount(&limits.TenantActive, given.TenantActive)
			updateCount(&limits.TenantQueued, given.TenantQueued)
			updateCount(&limits.Retained, given.Retained)
			updateDuration(&limits.QueueFor, given.QueueFor)
			updateDuration(&limits.IdleFor, given.IdleFor)
			updateDuration(&limits.RetainFor, given.RetainFor)
			updateDuration(&limits.ExpireHosts, given.ExpireHosts)
			updateDuration(&limits.RemoveHosts, given.RemoveHosts)
		}
		if change.Settings.Validate() == nil {
			return s.checkBounds(old, change)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &apiv1.UpdateSettingsResponse{Settings: showSettings(setup.Settings), Limits: showLimits(setup.Enforced())}, nil
}

// withoutOwnModes returns the hosts that had a mode of their own, changed to follow the cluster's mode. Otherwise
// switching the scheduler off would miss those hosts.
func withoutOwnModes(hosts []registry.Host) (changed []registry.Host) {
	for _, h := range hosts {
		if h.Mode != 0 {
			h.Mode = 0
			changed = append(changed, h)
		}
	}
	return changed
}

func (s adminService) PutTenant(ctx context.Context, request *apiv1.PutTenantRequest) (*apiv1.PutTenantResponse, error) {
	setup, err := s.applyChange(ctx, "set tenant "+request.Name, func(old *registry.Setup, change *registry.Configure) error {
		t, known := old.TenantNamed(request.Name)
		if !known {
			if err := trust.CheckTenantName(request.Name); err != nil {
				return invalid("tenant: %v", err)
			}
			t = registry.Tenant{ID: old.NextTenant(), Name: request.Name, Weight: 1}
			department, isTeam := coflow.DepartmentOf(t.Name)
			if _, known := old.TenantNamed(department); isTeam && !known {
				change.Tenants = []registry.Tenant{{ID: t.ID, Name: department, Weight: 1}}
				t.ID++
			}
		}
		update(&t.Weight, request.Weight)
		updateCount(&t.MaxActive, request.MaxActive)
		updateCount(&t.MaxQueued, request.MaxQueued)
		updatePortRate(&t.Min, request.Min)
		updatePortRate(&t.Cap, request.Cap)
		change.Tenants = append(change.Tenants, t)
		if err := t.Bounds.Validate(); err != nil {
			return invalid("tenant %q: %v", t.Name, err)
		}
		return s.checkBounds(old, change)
	})
	if err != nil {
		return nil, err
	}
	t, err := tenantNamed(setup, request.Name)
	if err != nil {
		return nil, fmt.Errorf("the tenant was set, and has been removed since: %w", err)
	}
	return &apiv1.PutTenantResponse{Tenant: s.showTenant(setup, t)}, nil
}

func tenantNamed(s *registry.Setup, name string) (registry.Tenant, error) {
	t, known := s.TenantNamed(name)
	if !known {
		return t, fmt.Errorf("%w: there is no tenant %.64q; `shufflefair tenant list` shows them", registry.ErrNotFound, name)
	}
	return t, nil
}

func (s adminService) RemoveTenant(ctx context.Context, request *apiv1.RemoveTenantRequest) (*apiv1.RemoveTenantResponse, error) {
	_, err := s.applyChange(ctx, "removed tenant "+request.Name, func(old *registry.Setup, change *registry.Configure) error {
		t, err := tenantNamed(old, request.Name)
		if err != nil {
			return err
		}
		change.RemoveTenants = []coflow.Tenant{t.ID}
		if err := coflow.CheckDepartments(old.TenantsAfter(*change)); err != nil {
			return fmt.Errorf("%w: %v: remove its teams first", registry.ErrConflict, err)
		}
		change.Owners = new(slices.DeleteFunc(slices.Clone(old.Owners), func(r coflow.OwnerRule) bool {
			tenant, _, _ := config.CutUrgency(r.Owner) // It was checked when it was applied.
			return tenant == t.Name
		}))
		return nil
	})
	return &apiv1.RemoveTenantResponse{}, err
}

func (s adminService) CreateToken(ctx context.Context, request *apiv1.CreateTokenRequest) (*apiv1.CreateTokenResponse, error) {
	if request.Admin == (request.Tenant != "") {
		return nil, invalid("request: ask for either a tenant's token or an administrator's")
	}
	life := request.ValidFor.AsDuration()
	if request.ValidFor != nil && life < time.Second {
		return nil, invalid("token: it would be valid for %v: give at least 1s, or no limit", life)
	}
	token := trust.NewToken()
	hash := trust.HashToken(token)
	err := s.addToken(ctx, "created token", hash, func(old *registry.Setup, change *registry.Configure, unheard func(registry.TokenHash) bool) error {
		if life != 0 {
			change.Expiries = new(append(liveExpiries(old), registry.Expiry{Token: hash, At: time.Now().Add(life).Unix()}))
		}
		if request.Admin {
			change.Admins = append(slices.DeleteFunc(withoutExpired(old, old.Admins), unheard), hash)
			return nil
		}
		t, err := tenantNamed(old, request.Tenant)
		t.Tokens = append(slices.DeleteFunc(withoutExpired(old, t.Tokens), unheard), hash)
		change.Tenants = []registry.Tenant{t}
		return err
	})
	return &apiv1.CreateTokenResponse{Token: token, Id: hash.ID()}, err
}

func (s adminService) RevokeToken(ctx context.Context, request *apiv1.RevokeTokenRequest) (*apiv1.RevokeTokenResponse, error) {
	without := func(tokens []registry.TokenHash) (rest []registry.TokenHash, found bool) {
		rest = slices.DeleteFunc(slices.Clone(tokens), func(t registry.TokenHash) bool { return trust.TokenHash(t).ID() == request.Id })
		return rest, len(rest) < len(tokens)
	}
	standIn, wellFormed := trust.HashOfID(request.Id)
	setup, err := s.applyChange(ctx, "revoked token "+request.Id, func(old *registry.Setup, change *registry.Configure) error {
		if rest, found := without(old.Admins); found && len(withoutExpired(old, rest)) == 0 {
			return fmt.Errorf("%w: that is the last administrator's token: create another first", registry.ErrConflict)
		} else if found {
			change.Admins = rest
			change.Revoked = withRevoked(old, old.Admins, rest)
			return nil
		}
		for _, t := range old.Tenants {
			if rest, found := without(t.Tokens); found {
				change.Revoked = withRevoked(old, t.Tokens, rest)
				t.Tokens = rest
				change.Tenants = []registry.Tenant{t}
				return nil
			}
		}
		withdrawn := func(i registry.Invitation) bool { return trust.TokenHash(i.Token).ID() == request.Id }
		if slices.ContainsFunc(old.Invited, withdrawn) {
			change.Invited = new(slices.DeleteFunc(slices.Clone(old.Invited), withdrawn))
			return nil
		}
		if slices.ContainsFunc(old.Revoked, func(e registry.Expiry) bool { return trust.TokenHash(e.Token).ID() == request.Id }) {
			return nil // It has been revoked already.
		}
		if wellFormed && mayHaveLostTokens(old, replica.Era()) {
			change.Revoked = withRevoked(old, []registry.TokenHash{standIn}, nil)
			return nil
		}
		return fmt.Errorf("%w: no token has that id; `shufflefair token list` shows them", registry.ErrNotFound)
	})
	if err != nil {
		return nil, err
	}
	return &apiv1.RevokeTokenResponse{Unknown: slices.ContainsFunc(setup.Revoked, func(e registry.Expiry) bool { return e.Token == standIn })}, nil
}

// revokedFor is how long a token's standing tickets may outlast it.
const revokedFor = trust.TicketLifetime + time.Hour

// mayHaveLostTokens reports whether the cluster lost history so lately that agents may still take the standing tickets of
// tokens which it does not know. Eras count seconds.
func mayHaveLostTokens(s *registry.Setup, era uint64) bool {
	return s.Era != 0 && era <= s.Era+uint64(revokedFor/time.Second)
}

// withRevoked adds the tokens that are no longer kept to those whose standing tickets agents must refuse. It drops the ones
// whose tickets have all expired.
func withRevoked(s *registry.Setup, before, kept []registry.TokenHash) *[]registry.Expiry {
	now := time.Now()
	revoked := slices.DeleteFunc(slices.Clone(s.Revoked), func(e registry.Expiry) bool { return e.At < now.Unix() })
	for _, token := range before {
		if !slices.Contains(kept, token) {
			revoked = append(revoked, registry.Expiry{Token: token, At: now.Add(revokedFor).Unix()})
		}
	}
	return &revoked
}

func hostNamed(s *registry.Setup, name string) (registry.Host, error) {
	h, known := s.HostNamed(name)
	if !known {
		return h, fmt.Errorf("%w: there is no host %.64q; `shufflefair host list` shows them", registry.ErrNotFound, name)
	}
	return h, nil
}

func (s adminService) PutHost(ctx context.Context, request *apiv1.PutHostRequest) (*apiv1.PutHostResponse, error) {
	if request.Address != nil && len(request.MoreNames) > 0 {
		return nil, invalid("request: an address can be given to only one host")
	}
	if request.Address != nil {
		if err := config.CheckAddress(*request.Address); err != nil {
			return nil, invalid("host: %v", err)
		}
	}
	names := append([]string{request.Name}, request.MoreNames...)
	setup, err := s.applyChange(ctx, "set "+someHosts(names), func(old *registry.Setup, change *registry.Configure) error {
		for _, name := range names {
			h, err := updatedHost(old, name, request)
			if err != nil {
				return err
			}
			change.Hosts = append(change.Hosts, h)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	views := s.hostViews()
	shown := make([]*apiv1.Host, len(names))
	for i, name := range names {
		h, err := hostNamed(setup, name)
		if err != nil {
			return nil, fmt.Errorf("the host was set, and has been removed since: %w", err)
		}
		shown[i] = s.showHost(h, views[h.ID])
	}
	return &apiv1.PutHostResponse{Host: shown[0], MoreHosts: shown[1:]}, nil
}

// updatedHost returns the named host with the request's changes. An unknown name makes a new host, if the request has
// an address.
func updatedHost(s *registry.Setup, name string, request *apiv1.PutHostRequest) (registry.Host, error) {
	h, err := hostNamed(s, name)
	if err != nil && request.Address == nil {
		return h, err
	}
	if err != nil {
		if err := trust.CheckName(name); err != nil {
			return h, invalid("host: %v", err)
		}
		h = registry.Host{ID: s.NextHost(), Name: name}
	}
	update(&h.Address, request.Address)
	update(&h.Rack, request.Rack)
	update(&h.Draining, request.Draining)
	update(&h.Released, request.Released)
	if request.GetReleased() && !h.Draining {
		return h, invalid("host: only one that drains can be released")
	}
	h.Released = h.Released && h.Draining
	if request.CapacityMbps != nil {
		h.Capacity = coflow.Rate(*request.CapacityMbps) * coflow.Mbps
	}
	if request.Mode != nil {
		h.Mode, err = coflow.ParseMode(*request.Mode)
		if err != nil {
			return h, invalid("host: %v", err)
		}
	}
	return h, nil
}

// someHosts names hosts for the log.
func someHosts(names []string) string {
	if len(names) == 1 {
		return "host " + names[0]
	}
	return "hosts " + strings.Join(names, " ")
}

func (s adminService) RemoveHost(ctx context.Context, request *apiv1.RemoveHostRequest) (*apiv1.RemoveHostResponse, error) {
	names := slices.Compact(slices.Sorted(slices.Values(append(request.MoreNames, request.Name))))
	_, err := s.applyChange(ctx, "removed "+someHosts(names), func(old *registry.Setup, change *registry.Configure) error {
		for _, name := range names {
			h, err := hostNamed(old, name)
			if err != nil {
				return err
			}
			change.RemoveHosts = append(change.RemoveHosts, h.ID)
		}
		return nil
	})
	return &apiv1.RemoveHostResponse{}, err
}
