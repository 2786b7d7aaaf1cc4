package coordinator_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	rpc "connectrpc.com/connect"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// largestSeal has all the ranges that a seal may have. Until it is decoded, most bytes of its IDs might begin a range.
func largestSeal(id client.ID) *apiv1.SealRequest {
	seal := &apiv1.SealRequest{Id: uint64(id)}
	for i := range uint64(4096) {
		first := 0x0204_0810_2040_0000 + 2*i
		seal.Ranges = append(seal.Ranges, &apiv1.FlowRange{First: first, End: first + 1})
	}
	return seal
}

// X23. Strangers of each kind begin requests that would swell when decoded, and never finish them.
func TestStrangersUnfinishedRequestsLeaveRoomForALargeSeal(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, hangUp := context.WithCancel(patient(t))
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer hangUp()
	cf := must(connect(t, c, "ads").Register(ctx, client.Registration{}))(t)
	stranger := newPlain(t, c, 0, "", true)
	for _, path := range []string{apiv1.EnrolmentServiceJoinProcedure, apiv1.EnrolmentServiceRenewProcedure, apiv1.CoflowServiceWatchLeaderProcedure} {
		for range 40 {
			rest, unsent := io.Pipe()
			context.AfterFunc(ctx, func() { _ = unsent.Close() })
			body := io.MultiReader(bytes.NewReader(bytes.Repeat([]byte{0x1a}, 12_000)), rest)
			request := must(http.NewRequestWithContext(ctx, http.MethodPost, stranger.base+path, body))(t)
			request.Header.Set("Content-Type", "application/proto")
			strangers.Go(func() {
				if response, err := stranger.Do(request); err == nil {
					_ = response.Body.Close()
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
	}
	job := newPlain(t, c, 0, c.TenantTokens["ads"], true)
	if _, err := apiv1.NewCoflowServiceClient(job, job.base, rpc.WithGRPC()).Seal(ctx, largestSeal(cf.ID)); err != nil {
		t.Errorf("the seal was refused: %v", err)
	}
}

// X24. A tenant whose jobs use gRPC seals many coflows, and waits for each in the same call.
func TestLargeSealsThatWaitLeaveRoomForMore(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, hangUp := context.WithCancel(patient(t))
	var waits sync.WaitGroup
	defer waits.Wait()
	defer hangUp()
	ads, job := connect(t, c, "ads"), newPlain(t, c, 0, c.TenantTokens["ads"], true)
	service := apiv1.NewCoflowServiceClient(job, job.base, rpc.WithGRPC())
	for i := range 30 {
		cf := must(ads.Register(ctx, client.Registration{}))(t)
		seal := largestSeal(cf.ID)
		seal.Wait = durationpb.New(time.Minute)
		answered := make(chan error, 1)
		waits.Go(func() {
			_, err := service.Seal(ctx, seal)
			answered <- err
		})
		eventually(t, "the seal", func() bool { return len(answered) > 0 || must(ads.Get(ctx, cf.ID))(t).Sealed })
		if len(answered) > 0 {
			must(0, <-answered)(t)
			t.Logf("the wait of seal %d has timed out", i)
		}
	}
}

// The leader reads a request with a forged JWT only once it has refreshed the issuer's keys, which takes up to 2 s. Unread,
// such requests used up the window of the connection on which a follower forwards calls.
func TestForgedJWTsDelayNoForwardedCall(t *testing.T) {
	testenv.Long(t)
	c := coordinatortest.New(t, 3)
	ctx, hangUp := context.WithCancel(patient(t))
	var forgers sync.WaitGroup
	defer forgers.Wait()
	defer hangUp()
	const url = "https://issuer.invalid"
	genuine := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)
	keys := must(json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: genuine.Public()}}}))(t)
	issuer := &apiv1.Issuer{Name: "sso", Url: url, Audience: "shufflefair", Keys: string(keys), Rules: []*apiv1.Rule{{Claim: "sub", Value: "ann", Tenant: "ads"}}}
	must(connect(t, c, "admin").Admin().PutIssuer(ctx, &apiv1.PutIssuerRequest{Issuer: issuer}))(t)
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)}, nil))(t)
	claims := map[string]any{"iss": url, "aud": "shufflefair", "sub": "ann", "exp": time.Now().Add(time.Hour).Unix()}
	follower := (c.Leader(t) + 1) % 3
	forger := newPlain(t, c, follower, must(jwt.Signed(signer).Claims(claims).Serialize())(t), true)
	var refused atomic.Int64
	for range 100 {
		forgers.Go(func() {
			for ctx.Err() == nil {
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, forger.base+apiv1.CoflowServiceListProcedure, strings.NewReader(fmt.Sprintf("%30000s", "{}")))
				request.Header.Set("Content-Type", "application/json")
				if response, err := forger.Do(request); err == nil {
					if response.StatusCode == http.StatusUnauthorized {
						refused.Add(1)
					}
					_ = response.Body.Close()
				}
			}
		})
	}
	eventually(t, "the leader to refuse a forgery", func() bool { return refused.Load() > 0 })

	job := newPlain(t, c, follower, c.TenantTokens["ads"], true)
	var took []time.Duration
	for range 21 {
		time.Sleep(200 * time.Millisecond)
		began := time.Now()
		job.post(t, apiv1.CoflowServiceListProcedure, "{}")
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	t.Log(took)
	if median := took[len(took)/2]; median > time.Second {
		t.Errorf("a forwarded call takes %v", median)
	}
}
