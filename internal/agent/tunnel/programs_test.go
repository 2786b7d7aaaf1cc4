package tunnel_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Ordinary programs close in ordinary ways, and no seal need accept broken connections for them.
func TestOrdinaryClientsAndServersLeaveNoDoubt(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "curl")
	testenv.Need(t, "python3")
	t.Parallel()
	dir, file := t.TempDir(), noise(300*coflow.KB)
	if err := os.WriteFile(filepath.Join(dir, "file"), file, 0o644); err != nil {
		t.Fatal(err)
	}
	for name, serve := range map[string]func(*testbed){
		"Go": func(b *testbed) { go http.Serve(b.listen(allowedPort), http.FileServer(http.Dir(dir))) },
		"Python": func(b *testbed) {
			port := strconv.Itoa(allowedPort)
			server := exec.Command("python3", "-m", "http.server", "--bind", b.targetIP(), "--directory", dir, port)
			b.check(server.Start())
			b.Cleanup(func() {
				server.Process.Kill()
				server.Wait()
			})
			for b.ctx.Err() == nil {
				if conn, err := net.Dial("tcp", net.JoinHostPort(b.targetIP(), port)); err == nil {
					conn.Close()
					return
				}
				time.Sleep(50 * time.Millisecond)
			}
		},
	} {
		t.Run("a server in "+name, func(t *testing.T) {
			b := newTestbed(t)
			serve(b)
			address, interrupt := b.forward("h0", allRead)
			url := "http://" + address + "/file"
			const fetch = "import sys, urllib.request as r; sys.stdout.buffer.write(r.build_opener(r.ProxyHandler({})).open(sys.argv[1]).read())"
			for range 3 {
				for _, command := range [][]string{
					{"curl", "--silent", "--noproxy", "*", url},
					{"curl", "--silent", "--noproxy", "*", "--http1.0", url},
					{"python3", "-c", fetch, url},
				} {
					if got, err := exec.CommandContext(b.ctx, command[0], command[1:]...).Output(); err != nil || !bytes.Equal(got, file) {
						t.Errorf("%v got %d bytes, not the file: %v", command, len(got), err)
					}
				}
			}
			interrupt()
		})
	}
}

// The seal gives no word, so a single doubt would leave the coflow unverified.
func TestOrdinaryPortsLeaveNoDoubt(t *testing.T) {
	t.Parallel()
	const clients, portsEach = 8, 25
	b := newTestbed(t)
	target := b.listen(allowedPort)
	go func() {
		for far, err := target.Accept(); err == nil; far, err = target.Accept() {
			go func() {
				defer far.Close()
				io.Copy(far, far)
			}()
		}
	}()
	var running sync.WaitGroup
	for i := range clients {
		request := b.request()
		request.Once = i%2 == 0
		running.Go(func() {
			for range portsEach {
				b.open(request).Close()
				entrance := b.open(request)
				near := b.own(must(net.Dial("tcp", entrance.Address)))
				must(io.WriteString(near, "hello"))
				near.CloseWrite()
				if got, err := io.ReadAll(near); string(got) != "hello" || err != nil {
					t.Errorf("the client read %q and %v", got, err)
				}
				near.Close()
				entrance.Close()
			}
		})
	}
	running.Wait()
	b.expectAllRead(b.coflow)
}
