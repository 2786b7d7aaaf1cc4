package homes

import (
	"crypto/ed25519"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A QuotaCall is an account's question as a call of LeaseQuota.
type QuotaCall struct {
	Request *apiv1.LeaseQuotaRequest
	Answer  *apiv1.LeaseQuotaResponse

	private ed25519.PrivateKey
}

// NewQuotaCall draws a key if the question asks for a quota.
func NewQuotaCall(node *trust.Node, question home.Question) *QuotaCall {
	c := &QuotaCall{Answer: new(apiv1.LeaseQuotaResponse), Request: &apiv1.LeaseQuotaRequest{
		Held: uint64(question.Held), Slots: uint32(question.Slots), Wait: durationpb.New(question.Wait), Turnover: question.Turnover,
		Idle: durationpb.New(question.Idle),
	}}
	if question.Slots > 0 || len(question.Release) > 0 {
		c.Request.Pass = node.Pass()
	}
	for _, id := range question.Release {
		c.Request.Release = append(c.Request.Release, uint64(id))
	}
	if question.Slots > 0 {
		c.Request.Key, c.private, _ = ed25519.GenerateKey(nil) // The system's random generator cannot fail.
	}
	return c
}

// Given returns the quota in the answer, or nil.
func (c *QuotaCall) Given(host coflow.Host) *home.Quota {
	q := c.Answer.Quota
	if q == nil || c.private == nil {
		return nil
	}
	return &home.Quota{
		Template: coflow.Ticket{
			Tenant: coflow.Tenant(q.Tenant), Weight: q.Weight, Life: coflow.Life(q.Life), Branch: coflow.Branch(q.Branch),
			Origin: coflow.Origin{Quota: coflow.ID(q.FirstId), Home: host},
		},
		Slots: int(q.Slots), Lifetime: q.Lifetime.AsDuration(), Key: trust.NewQuotaKey(c.private, q.EndorsedKey),
	}
}

// NewsOf takes the lack of news for a recall.
func NewsOf(n *apiv1.QuotaNews) home.News {
	return home.News{Recalled: n == nil || n.Recalled, Clock: coflow.Arrival(n.GetClock()), Turnover: n.GetTurnover()}
}
