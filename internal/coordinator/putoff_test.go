package coordinator_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// ZO1. A job's own client must still learn that it is too old.
func TestAMemberNamesNoOtherProtocolToAnAgent(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	pass := must(config.LoadAgent(config.Overrides{File: c.Host(c.Hosts[0].Name) + "/" + config.FileName}))(t).Trust.Pass()
	security := must(trust.ChangingClientTLS(c.Authority.PEM))(t)
	transport := &http.Transport{DialContext: c.Dial, TLSClientConfig: security, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	for _, asked := range []struct {
		token, protocols string
		want             int
	}{
		{pass, "", http.StatusServiceUnavailable},
		{pass, "14", http.StatusServiceUnavailable},
		{pass, compat.Supported().String(), http.StatusOK},
		{c.Secrets.AdminToken, "", http.StatusOK},
	} {
		url, body := "https://"+c.APIAddresses()[0]+apiv1.CoflowServiceWatchLeaderProcedure, `{"protocols": "`+asked.protocols+`"}`
		request := must(http.NewRequestWithContext(patient(t), http.MethodPost, url, strings.NewReader(body)))(t)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + asked.token}}
		answer := must(transport.RoundTrip(request))(t)
		text := must(io.ReadAll(answer.Body))(t)
		answer.Body.Close()
		if answer.StatusCode != asked.want {
			t.Errorf("%.4s with the protocols %q got status %d, want %d: %s", asked.token, asked.protocols, answer.StatusCode, asked.want, text)
		}
	}
}
