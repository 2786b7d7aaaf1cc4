package tunnel_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// forwardArgs is the command line that leads from a host to h1, under the name that all these tests use.
func (b *testbed) forwardArgs(host string) []string {
	return []string{
		"forward", "h1:" + strconv.Itoa(allowedPort), "--json", "--name", "forwarded",
		"--config", filepath.Join(b.Layout.Host(host), config.FileName), "--token-file", b.Layout.TenantToken(cluster.DefaultTenant),
	}
}

// forward runs the command on a host. Interrupting it returns its coflow, once that has ended as wanted, by cluster.Judged.
// The command must exit 1 if that is a failure, and 0 otherwise.
func (b *testbed) forward(host string, want client.State, flags ...string) (address string, interrupt func() client.Coflow) {
	return b.forwardExpecting(host, want, want == client.Failed, flags...)
}

func (b *testbed) forwardExpecting(host string, want client.State, complains bool, flags ...string) (string, func() client.Coflow) {
	ctx, cancel := context.WithCancel(b.ctx)
	out, stdout := io.Pipe()
	exit := make(chan int, 1)
	go func() {
		defer stdout.Close()
		exit <- cli.Run(ctx, append(b.forwardArgs(host), flags...), nil, stdout, os.Stderr)
	}()
	var opened struct{ Address string }
	if err := json.NewDecoder(out).Decode(&opened); err != nil {
		b.Fatal(err)
	}
	go io.Copy(io.Discard, out)
	b.Cleanup(cancel)
	return opened.Address, func() client.Coflow {
		cancel()
		if code := <-exit; code > 1 || (code == 1) != complains {
			b.Errorf("forward exited %d on %s", code, host)
		}
		cf, err := b.job.Wait(b.ctx, must(b.job.Find(b.ctx, "", "forwarded")).ID)
		if cluster.Judged(cf) != want {
			b.Errorf("the coflow is %v (%v), want it %v", cf.State, err, want)
		}
		return cf
	}
}

func TestForwardsOnTwoHostsShareAName(t *testing.T) {
	b := newTestbed(t)
	_, interruptFirst := b.forward("h0", allRead)
	_, interruptSecond := b.forward("h1", allRead)
	if first, second := interruptFirst(), interruptSecond(); first.ID != second.ID {
		t.Errorf("they had the coflows %d and %d", first.ID, second.ID)
	}
}

func TestAForwardThatCannotStartLeavesANamedCoflowOpen(t *testing.T) {
	b := newTestbed(t)
	const taken = "9000"
	_, interrupt := b.forward("h0", allRead, "--listen", taken)
	if cli.Run(b.ctx, append(b.forwardArgs("h0"), "--listen", taken), nil, io.Discard, io.Discard) == 0 {
		t.Error("it opened a port that was taken")
	}
	if cf := must(b.job.Find(b.ctx, "", "forwarded")); cf.Sealed {
		t.Fatalf("the coflow is sealed and %v, though another forward still serves it", cf.State)
	}
	interrupt()
}

// uploadThrough sends a byte through a forward, and closes both ends of its connection.
func (b *testbed) uploadThrough(address string, target net.Listener) {
	near := b.own(must(net.Dial("tcp", address)))
	must(near.Write([]byte{1}))
	must(0, near.CloseWrite())
	far := b.own(must(target.Accept()))
	must(io.ReadAll(far))
	far.Close()
	must(io.ReadAll(near))
	near.Close()
}

func TestAForwardWithNoCommandGivesNoWord(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	address, interrupt := b.forward("h0", allRead)
	b.uploadThrough(address, b.listen(allowedPort))
	if cf := interrupt(); cf.State != client.Unverified {
		t.Errorf("the coflow is %v", cf.State)
	}
}

func TestAForwardThatHasLostItsAgentGivesNoWord(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	_, interrupt := b.forward("h0", allRead)
	b.restart(0)
	interrupt()
}

func TestAForwardReportsABrokenConnection(t *testing.T) {
	for want, flags := range map[client.State][]string{client.Failed: nil, client.Unverified: {"--accept-broken"}} {
		t.Run(want.String(), func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			target := b.listen(allowedPort)
			address, interrupt := b.forward("h0", want, flags...)
			near := b.own(must(net.Dial("tcp", address)))
			must(near.Write([]byte{1, 2}))
			far := b.own(must(target.Accept()))
			must(far.Read(make([]byte, 1)))
			far.Close()
			b.expectReset("the client", near)
			interrupt()
		})
	}
}

func TestCurl(t *testing.T) {
	testenv.Need(t, "curl")
	b := newTestbed(t)
	file := noise(5 * coflow.MB)
	go http.Serve(b.listen(allowedPort), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Write(file)
		if r.URL.Path == "/cut" {
			b.restart(0)
		}
	}))
	address, interrupt := b.forwardExpecting("h0", client.Unverified, true)
	// In HTTP/1.0 only the connection's end marks the body's, so curl would take a clean cut for success.
	curl := func(path string) ([]byte, error) {
		return exec.CommandContext(b.ctx, "curl", "--silent", "--noproxy", "*", "--http1.0", "http://"+address+path).Output()
	}
	if got, err := curl("/"); err != nil || !bytes.Equal(got, file) {
		t.Fatalf("curl got %d bytes, not the file: %v", len(got), err)
	}
	if got, err := curl("/cut"); err == nil {
		t.Errorf("curl succeeded with %d bytes, though the agent was killed", len(got))
	}
	for got, err := curl("/"); err != nil || !bytes.Equal(got, file); got, err = curl("/") {
		time.Sleep(100 * time.Millisecond)
		if b.ctx.Err() != nil {
			t.Fatal("the port did not come back:", err)
		}
	}
	if served := interrupt().Service; served < 2*int64(len(file)) {
		t.Errorf("the coflow was served %d bytes, want two files or more", served)
	}
}

func TestIperf3(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "iperf3")
	b := newTestbed(t)
	server := exec.CommandContext(b.ctx, "iperf3", "--server", "--forceflush", "--bind", b.targetIP(), "--port", strconv.Itoa(allowedPort))
	lines := bufio.NewScanner(must(server.StdoutPipe()))
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	defer server.Wait()
	defer server.Process.Kill()
	address, interrupt := b.forward("h0", client.Unverified, "--accept-broken") // iperf3 resets its streams when its time is up.
	host, port, _ := net.SplitHostPort(address)

	var received int64
	for _, direction := range []string{"--no-delay", "--reverse"} {
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "Server listening") {
		}
		began := time.Now()
		out, err := exec.CommandContext(b.ctx, "iperf3", "--json", "--client", host, "--port", port, "--time", "2", "--parallel", "2", direction).Output()
		var result struct {
			End struct {
				Received struct {
					Bytes int64
					Bps   float64 `json:"bits_per_second"`
				} `json:"sum_received"`
			}
		}
		if err != nil || json.Unmarshal(out, &result) != nil {
			t.Fatalf("iperf3 %s: %v: %s", direction, err, out)
		}
		got := result.End.Received
		took := time.Since(began)
		t.Logf("iperf3 %s: %.1f Mbps on ports of %.0f, and %v in all", direction, got.Bps/1e6, capacity/coflow.Mbps, took)
		const burst = 5 * time.Millisecond // what the promise of 105% in 100 ms leaves to a gate
		if got.Bytes == 0 || coflow.Bytes(got.Bytes) > capacity.Over(took+burst) {
			t.Error("want more than nothing, and no more than the port")
		}
		// A server starts its clock before anything is sent. A client may start its own with bytes already waiting.
		if direction != "--reverse" && coflow.Rate(got.Bps/8) > 1.05*capacity {
			t.Error("by the server's clock, that is more than the port")
		}
		received += got.Bytes
	}
	if served := interrupt().Service; served < received {
		t.Errorf("the coflow was served %d bytes, and iperf3 received %d", served, received)
	}
}

// Without a name, nothing else would tell its user which coflow to wait for.
func TestAForwardSaysWhichCoflowItHasSealed(t *testing.T) {
	b := newTestbed(t)
	ctx, interrupt := context.WithCancel(b.ctx)
	defer interrupt()
	out, stdout := io.Pipe()
	defer stdout.Close()
	go func() {
		bufio.NewReader(out).ReadString('\n')
		interrupt()
		io.Copy(io.Discard, out)
	}()
	var notes strings.Builder
	code := cli.Run(ctx, b.forwardArgs("h0"), nil, stdout, &notes)
	want := "shufflefair wait " + strconv.FormatUint(uint64(must(b.job.Find(b.ctx, "", "forwarded")).ID), 10)
	if code != 0 || !strings.Contains(notes.String(), want) {
		t.Errorf("it exited %d and said %q, want 0 and %q", code, notes.String(), want)
	}
}

// QH4.
func TestANamelessForwardStartsDuringAnOutage(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	b.await("the agent had a quota", func() bool {
		cf := must(b.job.Register(b.ctx, client.Registration{Provisional: true}))
		must(b.job.Cancel(b.ctx, cf.ID, "it was a probe"))
		return cf.Provisional
	})
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	ctx, interrupt := context.WithCancel(b.ctx)
	defer interrupt()
	out, stdout := io.Pipe()
	exit := make(chan int, 1)
	go func() {
		defer stdout.Close()
		exit <- cli.Run(ctx, append(b.forwardArgs("h0"), "--name="), nil, stdout, os.Stderr)
	}()
	var opened struct{ Address string }
	b.check(json.NewDecoder(out).Decode(&opened))
	go io.Copy(io.Discard, out)
	b.uploadThrough(opened.Address, b.listen(allowedPort))
	b.check(revive())
	must(b.job.Get(b.ctx, b.coflow.ID))
	interrupt()
	if code := <-exit; code != 0 {
		t.Error("forward exited", code)
	}
}
