package cli

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// onHost starts a command as it would be run on a host, and returns a function that waits for its exit code and output.
func (d runbookTest) onHost(host int, stdin io.Reader, args ...string) (wait func(code int, says string) (stdout string)) {
	args = append(args, "--config", filepath.Join(d.Layout.Host(cluster.HostName(host)), config.FileName))
	var out, said bytes.Buffer
	exited := make(chan int, 1)
	go func() { exited <- Run(d.ctx, args, stdin, &out, &said) }()
	return func(code int, says string) string {
		d.Helper()
		if got := <-exited; got != code || !strings.Contains(said.String(), says) {
			d.Fatalf("%q exited with %d, and said:\n%s\nwant %d and %q", args, got, &said, code, says)
		}
		return out.String()
	}
}

func TestSendAndRecv(t *testing.T) {
	d := newRunbookTest(t)
	t.Setenv("SHUFFLEFAIR_TOKEN", d.Secrets.TenantTokens[cluster.DefaultTenant])
	c := d.Client(cluster.DefaultTenant, 0)
	content := make([]byte, 6<<20)
	_, _ = rand.Read(content)
	holds := func(d runbookTest, path string, want []byte) {
		d.Helper()
		if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			d.Fatalf("the file has %d bytes, and not the %d that it should: %v", len(got), len(want), err)
		}
		if files, _ := os.ReadDir(filepath.Dir(path)); len(files) != 1 {
			d.Fatalf("the directory holds %v", files)
		}
	}
	run := func(name string, test func(d runbookTest, path string)) {
		t.Run(name, func(t *testing.T) { test(runbookTest{t, d.Cluster, d.ctx}, filepath.Join(t.TempDir(), "file")) })
	}

	run("a file, sealed", func(d runbookTest, path string) {
		source := filepath.Join(d.TempDir(), "source")
		d.must(os.WriteFile(source, content, 0o600))
		sent := d.onHost(0, nil, "send", source, "--to", "h1", "--coflow", "file", "--seal")
		d.onHost(1, nil, "recv", path, "--coflow", "file")(0, "Received")
		sent(0, "Sent")
		holds(d, path, content)
		d.onHost(0, nil, "wait", "file")(0, "")
	})

	run("a pipe, by ticket alone", func(d runbookTest, _ string) {
		cf, err := c.Register(d.ctx, client.Registration{})
		d.must(err)
		d.Setenv("SHUFFLEFAIR_TOKEN", "")
		d.Setenv("SHUFFLEFAIR_TICKET", cf.Ticket)
		sent := d.onHost(0, strings.NewReader("hello"), "send", "--to", "h1", "--flow", "3", "--json")
		if got := d.onHost(1, nil, "recv", "--flow", "3")(0, ""); got != "hello" || !strings.Contains(sent(0, ""), `"bytes": 5`) {
			d.Errorf("got %q", got)
		}
		d.onHost(0, strings.NewReader("again"), "send", "--to", "h1", "--flow", "3")(2, "attempt")
	})

	run("a task that knows only its agent, and waits for the other end", func(d runbookTest, _ string) {
		cf, err := c.Register(d.ctx, client.Registration{})
		d.must(err)
		d.Setenv("SHUFFLEFAIR_TICKET", cf.Ticket)
		notes, stderr := io.Pipe()
		exited := make(chan int, 1)
		go func() {
			exited <- Run(d.ctx, []string{"send", "--to", "h1", "--agent", d.Socket(0)}, strings.NewReader("hello"), io.Discard, stderr)
			stderr.Close()
		}()
		if line, _ := bufio.NewReader(notes).ReadString('\n'); !strings.Contains(line, "'shufflefair recv' there") {
			d.Fatalf("with no receiver, send said %q", line)
		}
		var got bytes.Buffer
		received := Run(d.ctx, []string{"recv", "--agent", d.Socket(1)}, nil, &got, io.Discard)
		_, _ = io.Copy(io.Discard, notes)
		if sent := <-exited; sent != exitOK || received != exitOK || got.String() != "hello" {
			d.Errorf("send exited with %d, and recv with %d and %q", sent, received, &got)
		}
		if code := Run(d.ctx, []string{"recv", "--coflow", "named", "--agent", d.Socket(1)}, nil, io.Discard, io.Discard); code != exitUsage {
			d.Errorf("registering with no coordinators exited with %d", code)
		}
	})

	run("both agents are killed on the way", func(d runbookTest, path string) {
		in, feed := io.Pipe()
		sent := d.onHost(0, in, "send", "--to", "h1", "--coflow", "killed")
		received := d.onHost(1, nil, "recv", path, "--coflow", "killed")
		for host := range 2 {
			_, _ = feed.Write(content[host*len(content)/2:][:len(content)/2])
			restart, err := d.Inject(d.ctx, fault.KillAgent, host)
			d.must(err)
			d.must(restart())
		}
		if _, err := os.Stat(path); err == nil {
			d.Error("the file appeared before it was whole")
		}
		feed.Close()
		received(0, "")
		sent(0, "")
		holds(d, path, content)
	})

	run("a cancelled flow leaves the old file", func(d runbookTest, path string) {
		d.must(os.WriteFile(path, []byte("old"), 0o600))
		in, feed := io.Pipe()
		defer feed.Close()
		sent := d.onHost(0, in, "send", "--to", "h1", "--coflow", "undone")
		received := d.onHost(1, nil, "recv", path, "--coflow", "undone")
		_, _ = feed.Write(content)
		d.onHost(0, nil, "cancel", "undone")(0, "")
		received(1, "cancelled")
		sent(1, "cancelled")
		holds(d, path, []byte("old"))
	})

	run("a full disk is not acknowledged", func(d runbookTest, _ string) {
		if _, err := os.Stat("/dev/full"); err != nil {
			d.Skip("this system has no /dev/full")
		}
		sent := d.onHost(0, strings.NewReader("hello"), "send", "--to", "h1", "--coflow", "full")
		d.onHost(1, nil, "recv", "/dev/full", "--coflow", "full")(1, "no space")
		sent(1, "no space")
	})

	run("mistakes", func(d runbookTest, path string) {
		d.onHost(0, nil, "send", path, "--to", "h1", "--coflow", "x")(2, "no such file")
		d.onHost(0, nil, "send", filepath.Dir(path), "--to", "h1", "--coflow", "x")(2, "directory")
		d.onHost(0, strings.NewReader(""), "send", "--to", "h9", "--coflow", "x")(2, "unknown host")
		d.onHost(0, nil, "recv")(2, "--coflow")
		d.onHost(0, nil, "recv", "--coflow", "x", "--json")(2, "name a file")
		d.onHost(0, nil, "recv", filepath.Join(path, "below"), "--coflow", "x")(2, "cannot write")
	})
}
