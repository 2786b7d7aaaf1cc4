//go:build linux

package hostile

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// callAgent has h0's agent pass a call on to the coordinators.
func (s site) callAgent(path, token, body string) error {
	api, err := s.TunnelAPI(0)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://"+api+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.300s", answer.Status, text)
	}
	return err
}

// watchInVain takes every place that a member has for long polls with no token.
func (s site) watchInVain(member int) {
	conn := s.toAPI(member, framing)
	_, err := conn.Write(appendCall(nil, 1, apiv1.CoflowServiceWatchLeaderProcedure, nil))
	check(s.t, err)
	_, answer, err := readAnswer(conn)
	check(s.t, err)
	var seen apiv1.WatchLeaderResponse
	check(s.t, proto.Unmarshal(answer, &seen))
	body, err := proto.Marshal(&apiv1.WatchLeaderRequest{Known: seen.Leadership})
	check(s.t, err)
	var calls []byte
	for id := range uint64(4200) {
		calls = appendCall(calls, id+2, apiv1.CoflowServiceWatchLeaderProcedure, body)
	}
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	_, err = conn.Write(calls)
	check(s.t, err)
}

// X80. An agent has no token of its own, and finds the leader by the same long poll as a stranger.
func TestAStrangersWatchesKeepNoAgentFromTheCoordinators(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 1, 100*coflow.Mbps)
	for member := range 3 {
		s.watchInVain(member)
	}
	time.Sleep(time.Second)
	for i := range 20 {
		if err := s.callAgent("/v1/register", s.Secrets.TenantTokens["ann"], fmt.Sprintf(`{"name": "job%d"}`, i)); err != nil {
			t.Fatalf("ann's registration %d through her agent: %v", i, err)
		}
	}
	var said strings.Builder
	if cli.Run(t.Context(), []string{"certs", "renew", "--config", filepath.Join(s.Layout.Host("h0"), "shufflefair.toml")}, nil, &said, &said) != 0 {
		t.Errorf("h0 cannot renew its certificate: %s", said.String())
	}
}

// X81. All users of a host share the agent's connection to the leader. The attacker fills his own room for long frames,
// and has the agent send one more.
func TestAUsersLongCallHoldsUpNoOtherUsersCalls(t *testing.T) {
	for _, attacker := range []string{"bob", "a stranger"} {
		t.Run(attacker, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 1, 100*coflow.Mbps)
			token := s.Secrets.TenantTokens[attacker]
			_ = s.callAgent("/v1/hello", token, "") // He is the first to use the connection.
			for size := 1 << 20; size > 16<<10; size = size * 7 / 8 {
				for range 1 + size>>16 {
					conn := s.toAPI(0, framing)
					first := appendCall(nil, 1, apiv1.CoflowServiceListProcedure, nil, "Authorization", "Bearer "+token)
					_, err := conn.Write(first)
					check(t, err)
					_, _, err = readAnswer(conn)
					check(t, err)
					_, err = conn.Write(appendCall(nil, 2, "", make([]byte, size))[:100])
					check(t, err)
				}
			}
			long := make(chan error, 1)
			go func() { // This token is valid in neither case.
				long <- s.callAgent("/v1/register", token+strings.Repeat("x", 14_000), fmt.Sprintf(`{"name": "%016000d"}`, 0))
			}()
			time.Sleep(200 * time.Millisecond)
			began := time.Now()
			if err := s.callAgent("/v1/register", s.Secrets.TenantTokens["ann"], `{"name": "job"}`); err != nil {
				t.Errorf("ann's registration through her agent: %v", err)
			}
			took := time.Since(began)
			if err := <-long; !strings.Contains(fmt.Sprint(err), "refuse the token") {
				t.Errorf("the leader never read the long call, and ann's took %v behind it: %v", took, err)
			}
		})
	}
}
