package coordinator

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

var errNoRightToEnd = connect.NewError(connect.CodePermissionDenied, errors.New("the job's token has ended, and the host has no quota of it"))

// endForJob makes a job's seal or cancel for a home that can no longer use the job's token itself.
func (c call) endForJob(ctx context.Context, h coflow.Host, request *apiv1.HandOverRequest) (err error) {
	c.by, err = c.ownerOfEncrypted(ctx, request.EncryptedToken)
	if holder, held := c.holderOfQuota(h, coflow.ID(request.UnderQuota)); err != nil && held {
		c.by, err = holder, nil
	}
	ctx = context.WithValue(ctx, callKey{}, c)
	switch {
	case err != nil:
	case request.Seal != nil:
		request.Seal.Wait = nil
		_, err = await(ctx, call.seal, request.Seal)
	case request.Cancel != nil:
		_, err = coflowService{c.term.Coordinator}.Cancel(ctx, request.Cancel)
	default:
		err = invalid("request: give a seal or a cancel")
	}
	return err
}

func (c call) ownerOfEncrypted(ctx context.Context, encrypted [][]byte) (registry.Caller, error) {
	token, ok := c.term.node.Trust.DecryptToken(encrypted)
	if !ok {
		return registry.Caller{}, errNoRightToEnd
	}
	by, err := c.term.authenticate(token)
	if err != nil {
		by, err = c.term.reauthenticate(ctx, token, err)
	}
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		err = errNoRightToEnd
	}
	return by, err
}

// holderOfQuota returns for whom a home holds a quota. That shows it to have had a token of theirs which has not been revoked.
func (c call) holderOfQuota(h coflow.Host, first coflow.ID) (by registry.Caller, held bool) {
	var quota registry.Quota
	c.term.state.read(func(r *registry.Registry) { quota, held = r.QuotaAt(h, first) })
	return registry.Caller{Tenant: quota.Tenant}, held
}
