package inplace_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// For each size on their standard input, both programs make one upload and print its milliseconds. Given the server's
// address, they use plain TCP, and otherwise a block for each upload.

const pythonUploads = `
import shufflefair, socket, sys, time
client, part = shufflefair.Client(), memoryview(bytes(1 << 20))
def upload(s, size):
    for left in range(size, 0, -len(part)):
        s.sendall(part[:left])
    s.shutdown(1)
    s.recv(1)
    s.close()
for line in sys.stdin:
    began = time.monotonic()
    if sys.argv[1]:
        upload(socket.create_connection((sys.argv[1], 8080)), int(line))
    else:
        with client.coflow() as c:
            upload(c.connect("h1", 8080), int(line))
            c.confirm_received()
    print((time.monotonic() - began) * 1000, flush=True)
`

func goUploads(jobs *client.Client, plain string) {
	size, part := 0, make([]byte, 1<<20)
	upload := func(conn net.Conn) error {
		defer conn.Close()
		for left := size; left > 0; left -= len(part) {
			must(conn.Write(part[:min(left, len(part))]))
		}
		err := conn.(interface{ CloseWrite() error }).CloseWrite()
		must(io.ReadAll(conn))
		return err
	}
	for n, _ := fmt.Scanln(&size); n > 0; n, _ = fmt.Scanln(&size) {
		began := time.Now()
		if plain != "" {
			must(0, upload(must(net.Dial("tcp", net.JoinHostPort(plain, "8080")))))
		} else {
			must(jobs.Coflow(context.Background(), "", func(s *client.Scope) error {
				defer s.ConfirmReceived() // The server closes once it has read everything.
				return upload(must(s.Connect("h1", serverPort)))
			}))
		}
		fmt.Println(time.Since(began).Seconds() * 1000)
	}
}

// BenchmarkBlocks times whole blocks, from the registration to complete, on ports of 25 Gbps. Nothing limits plain TCP.
func BenchmarkBlocks(b *testing.B) {
	if errNoNetwork != nil {
		b.Skip(errNoNetwork)
	}
	for _, way := range []string{"plain", "tunnel", "in-place"} {
		b.Run(way, func(b *testing.B) {
			bed := newUploadBed(b, way == "in-place")
			plain := map[string]string{"plain": bed.network.Addr(1).String()}[way]
			b.Run("Go", func(b *testing.B) { bed.startBlock([]string{must(os.Executable()), plain}).timeUploads(b) })
			b.Run("Python", func(b *testing.B) {
				bed.startBlock([]string{"python3", "-B", "-c", pythonUploads, plain}).timeUploads(b)
			})
		})
	}
}

func newUploadBed(b *testing.B, inPlace bool) *testbed {
	network := must(netns.New(netns.Config{Hosts: 2, Congestion: "cubic"}))
	b.Cleanup(func() { network.Close() })
	c := cluster.ForTest(b, cluster.Options{Hosts: 2, Members: 1, Capacity: 25_000 * coflow.Mbps, Network: network, Edit: func(c *config.Cluster) {
		c.TunnelPorts = config.Ports{{First: serverPort, Last: serverPort}}
		if inPlace {
			c.InPlace = must(cluster.InPlaceOn(network))
		}
	}})
	bed := &testbed{Cluster: c, ctx: b.Context(), network: network}
	for host := range 2 {
		must(bed.caller(host).InPlace(bed.ctx))
	}
	server := must(network.Listen(1, fmt.Sprint(":", serverPort)))
	b.Cleanup(func() { server.Close() })
	go func() {
		room := make([]byte, 1<<20)
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, room)
			conn.Close()
		}
	}()
	return bed
}

func (k block) timeUploads(b *testing.B) {
	for _, size := range []coflow.Bytes{50 * coflow.KB, 10 * coflow.MB, coflow.GB} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var times []float64
			for b.Loop() {
				fmt.Fprintln(k.input, int64(size))
				times = append(times, must(strconv.ParseFloat(strings.TrimSpace(must(k.output.ReadString('\n'))), 64)))
			}
			slices.Sort(times)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(times[len(times)/2], "median-ms")
			b.ReportMetric(times[len(times)*99/100], "p99-ms")
		})
	}
	k.input.Close()
	must(0, k.command.Wait())
}
