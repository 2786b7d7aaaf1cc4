//go:build linux

package members

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// The founder is replaced as the runbook says, and no agent is restarted once it has added a member.
func TestRunningNodesTakeUpANewListOfMembers(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	withTunnels := bytes.Replace(s.read(s.config("h0")), []byte("tunnel_ports = []"), []byte("tunnel_ports = ['7100']"), 1)
	s.must(os.WriteFile(s.config("h0"), withTunnels, 0o600))
	s.start("c0", "h0")
	s.awaitHealth(1)
	s.prepareToGrow("c1")
	s.start("c1")
	s.add("c1")

	token := filepath.Join(s.dir, "join.token")
	s.must(os.WriteFile(token, []byte(longestWord(s.run("token", "invite"))), 0o600))
	joined := filepath.Join(s.dir, "joined")
	s.run("join", "--token-file", token, "--dir", joined, "--name", "h9", "--address", s.address("h9", peersPort), "--capacity", "1Gbps")
	if !bytes.Contains(s.read(filepath.Join(joined, "shufflefair.toml")), []byte(s.address("c1", apiPort))) {
		t.Error("a host that joins is not told of the new member")
	}

	moved := s.withoutNewcomers()
	for _, port := range []int{apiPort, raftPort, agentsPort} {
		moved = bytes.ReplaceAll(moved, []byte(s.address("c0", port)), []byte(s.address("c1", port)))
	}
	s.must(os.WriteFile(s.config("h0"), bytes.ReplaceAll(moved, []byte("'c0'"), []byte("'c1'")), 0o600))
	s.run("member", "remove", "c0", "--config", s.config("c0"))
	s.kill("c0")

	api := strings.TrimSpace(string(s.read(filepath.Join(s.home("h0"), "agent.sock.tunnel-api"))))
	if !eventually(30*time.Second, func() bool {
		request, err := http.NewRequestWithContext(s.within(5*time.Second), http.MethodPost, "http://"+api+"/v1/register", strings.NewReader(`{"name": "job"}`))
		s.must(err)
		request.Header.Set("Authorization", "Bearer "+s.clientConfig("ads").Token)
		answer, err := http.DefaultClient.Do(request)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	}) {
		t.Error("the agent relays no registration to the new member")
	}
}

// O2
func TestRunningAgentsFindAClusterThatIsRestoredElsewhere(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.start("c0", "h0")
	s.run("doctor", "--wait", "30s")
	backup := filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	s.kill("c0")
	s.must(os.RemoveAll(s.disk("c0")))
	s.moveFoundersPorts()
	s.run("restore", backup, "--yes", "--config", s.config("c0"))
	s.start("c0")
	admin := s.connect("admin").Admin()
	if !eventually(30*time.Second, func() bool {
		status, _ := admin.GetStatus(s.within(5*time.Second), &apiv1.GetStatusRequest{})
		return status.GetHostsLive() == 1
	}) {
		t.Errorf("the agent has not found the restored cluster:\n%s", s.log("h0"))
	}
}

func TestAHostJoinsAnewOnlyOnceItsAgentHasStopped(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.start("c0", "h0")
	s.awaitHealth(1)
	token := filepath.Join(s.dir, "join.token")
	s.must(os.WriteFile(token, []byte(longestWord(s.run("token", "invite"))), 0o600))
	if !eventually(30*time.Second, func() bool { return strings.Contains(s.log("h0"), "agent started") }) {
		t.Fatal(s.log("h0"))
	}
	s.run("host", "remove", "h0")
	join := []string{"join", "--token-file", token, "--dir", s.home("h0"), "--name", "h0", "--address", s.address("h0", peersPort), "--capacity", "1Gbps"}
	if out, err := s.try(join...); err == nil || !strings.Contains(out, "stop it") {
		t.Errorf("beside a running agent, join gave %v: %s", err, out)
	}
	s.stop("h0")
	s.run(join...)
	s.start("h0")
	if !eventually(30*time.Second, func() bool { return strings.Count(s.log("h0"), "agent started") == 2 }) {
		t.Error(s.log("h0"))
	}
}

// longestWord is the token in the output of a command that makes one.
func longestWord(output string) (token string) {
	for word := range strings.FieldsSeq(output) {
		if len(word) > len(token) {
			token = word
		}
	}
	return token
}
