package inplace_test

import (
	"context"
	"io"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// expectPeakUnder watches every port for a while, during which each client writes so many bytes.
func (b *testbed) expectPeakUnder(most float64, span time.Duration, pairs []pair, size coflow.Bytes) {
	b.Helper()
	watching, stop := context.WithTimeout(b.ctx, span)
	defer stop()
	message := make([]byte, size)
	time.AfterFunc(200*time.Millisecond, func() {
		for _, p := range pairs {
			p.client.Write(message)
		}
	})
	peak := float64(must(b.network.Peak(watching, 100*time.Millisecond)) / capacity)
	b.Logf("the kernel counted %.0f%% of a port in the busiest 100 ms", 100*peak)
	if peak > most {
		b.Errorf("that is over %.0f%%", 100*most)
	}
}

// expectPayloadUnder is expectPeakUnder for what the clients' TCP sends for the first time, since only that takes grants.
func (b *testbed) expectPayloadUnder(most float64, span time.Duration, pairs []pair, size coflow.Bytes) {
	b.Helper()
	time.Sleep(200 * time.Millisecond) // The heartbeats run out.
	go func() {
		for _, p := range pairs {
			p.client.Write(make([]byte, size))
		}
	}()
	var meter netns.Meter
	peak := 0.0
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		began, sent := time.Now(), coflow.Bytes(0)
		for _, p := range pairs {
			sent += netns.Sent(p.client)
		}
		if rate, full := meter.Add(began, sent, 100*time.Millisecond); full {
			peak = max(peak, float64(rate/capacity))
		}
	}
	b.Logf("the clients sent %.0f%% of a port in the busiest 100 ms", 100*peak)
	if peak > most || peak == 0 {
		b.Errorf("that is nothing, or over %.0f%%", 100*most)
	}
}

func (b *testbed) expectEachServerToRead(pairs []pair, size coflow.Bytes) {
	b.Helper()
	for _, p := range pairs {
		_, err := io.CopyN(io.Discard, p.server, int64(size))
		b.check(err)
	}
}

// Three hosts' connections start together, towards a port that a fourth keeps full. They wait for their turns for
// seconds, and must not pass the port meanwhile either.
func TestFirstSegmentsFromManyHostsKeepToThePort(t *testing.T) {
	testenv.Long(t)
	const size = 20 * coflow.KB
	for name, c := range map[string]struct {
		mtu       int
		buffers   string
		unclaimed bool
	}{
		"claimed":           {mtu: 1500, buffers: "32 MB"},
		"unclaimed":         {mtu: 1500, buffers: "32 MB", unclaimed: true},
		"with jumbo frames": {mtu: 9000, buffers: "32 MB"},
		"with a large unit": {mtu: 1500, buffers: "1 GB"},
	} {
		t.Run(name, func(t *testing.T) {
			options := cluster.Options{Hosts: 5}
			if c.unclaimed {
				options = intercepting(5)
			}
			b := newTestbedOn(t, netns.Config{MTU: c.mtu, Congestion: "cubic"}, options)
			b.allowReceiveBuffers(unitsByBuffer[c.buffers])
			cf := b.register()
			var pairs []pair
			for i := range 450 {
				pairs = append(pairs, b.connect(1+i%3, 0))
				if !c.unclaimed {
					b.claim(pairs[i], cf)
				}
			}
			busy := b.claim(b.connect(4, 0), b.register())
			hog := flood(busy.client, busy.server)
			b.await(2*coflow.MB, hog)
			b.expectPeakUnder(promised, 2*time.Second, pairs, size)
			b.finish(hog)
			b.expectEachServerToRead(pairs, size)
		})
	}
}

// No peer answers the probes that the kernel holds back, and TCP would give up after three.
func TestConnectionsThatStartWithNoAgentKeepToTheFloorAndSurvive(t *testing.T) {
	testenv.Long(t)
	const size = 20 * coflow.KB
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	for host, address := range []string{"fd00::1/64", "fd00::2/64"} {
		b.run(host, "ip", "address", "add", address, "dev", netns.Interface, "nodad")
	}
	b.run(0, "sysctl", "net.ipv4.tcp_retries2=3")
	cf := b.register()
	var pairs []pair
	for range 500 {
		for _, server := range []netip.Addr{b.network.Addr(1), netip.MustParseAddr("fd00::2")} {
			pairs = append(pairs, b.claim(b.dial(0, 1, netip.AddrPortFrom(server, serverPort), b.servers[1]), cf))
		}
	}
	restarts := []func(){b.inject(fault.KillAgent, 0), b.inject(fault.KillAgent, 1)}
	const standing = 0.025 // The agents had granted so much in advance.
	const ungranted = 0.25 // The signals and repeats of a thousand connections that wait have taken up to 0.18 of the port.
	var link sync.WaitGroup
	link.Go(func() { b.expectPeakUnder(floorOfPort+floorBucket+ungranted, 4*time.Second, nil, 0) })
	b.expectPayloadUnder(floorOfPort+floorBucket+standing, 4*time.Second, pairs, size)
	link.Wait()
	for _, restart := range restarts {
		restart()
	}
	b.expectEachServerToRead(pairs, size)
}

// The connections rank last, so each waits for longer than TCP would probe without an answer.
func TestConnectionsSurviveALongWait(t *testing.T) {
	testenv.Long(t)
	const size = 40 * coflow.KB
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	b.run(0, "sysctl", "net.ipv4.tcp_retries2=3")
	lowest := client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))}
	var pairs []pair
	for range 400 {
		pairs = append(pairs, b.claim(b.connect(0, 1), lowest))
	}
	busy := b.claim(b.connect(0, 1), b.register())
	hog := flood(busy.client, busy.server)
	b.await(coflow.MB, hog)
	b.expectPeakUnder(promised, 4*time.Second, pairs, size)
	b.finish(hog)
	b.expectEachServerToRead(pairs, size)
}

// A starved coflow has one connection that is read, and many whose programs rest with room in their sockets.
func TestRestingReadersInPlaceHideNoStall(t *testing.T) {
	testenv.Long(t)
	for name, mtu := range map[string]int{"plain": 1500, "jumbo frames": 9000} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{MTU: mtu, Congestion: "cubic"}, cluster.Options{Hosts: 2})
			lowest := client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))}
			var resting []pair
			for range 40 {
				resting = append(resting, b.claim(b.connect(0, 1), lowest))
			}
			read := b.claim(b.connect(0, 1), lowest)
			busy := b.claim(b.connect(0, 1), b.register())
			b.await(coflow.MB, flood(busy.client, busy.server))
			watch := watchGaps(read.client, read.server)
			b.expectProgress([]*gapWatch{watch}, func() {
				time.Sleep(time.Second)
				for _, p := range resting {
					p.client.Write(make([]byte, 30*coflow.KB))
				}
				time.Sleep(4 * time.Second)
			})
		})
	}
}

// Each of the coflows needs a turn several times a second, and those must fit into the port too.
func TestTheTurnsOfManyCoflowsKeepToThePort(t *testing.T) {
	testenv.Long(t)
	runAtOnce(t, 1)
	for name, mtu := range map[string]int{"plain": 1500, "jumbo frames": 9000} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{MTU: mtu, Congestion: "cubic"}, cluster.Options{Hosts: 3})
			var pairs []pair
			for i := range 500 {
				pairs = append(pairs, b.claim(b.connect(1+i%2, 0), b.register()))
			}
			var watches []*gapWatch
			for _, p := range pairs {
				watches = append(watches, watchGaps(p.client, p.server))
			}
			b.expectProgress(watches, func() { b.expectPeakUnder(promised, 4*time.Second, nil, 0) })
		})
	}
}

// The claim's last bytes do not fill a segment, and are still in the socket when later ones join them.
func TestTheLastBytesOfAReleasedClaimLeaveWithLaterOnes(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.connect(0, 1)
	b.check(b.caller(0).Claim(b.ctx, p.claimFor(cf)))
	resume := b.inject(fault.PauseAgent, 1)
	must(p.client.Write(make([]byte, 8*coflow.KB)))
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	must(p.client.Write(make([]byte, 8*coflow.KB)))
	resume()
	b.expectEachServerToRead([]pair{p}, 16*coflow.KB)
}

// The probes of the other connections never arrive, so their programs have nothing to read, as if they had read it all.
func TestProbesThatAreLostHideNoStall(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "nft")
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	lowest := client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))}
	var lossy []pair
	var ports []string
	for i := range 40 {
		lossy = append(lossy, b.claim(b.connect(0, 1), lowest))
		ports = append(ports, strconv.Itoa(lossy[i].client.LocalAddr().(*net.TCPAddr).Port))
	}
	b.run(0, "nft", "add table netdev cut; add chain netdev cut out { type filter hook egress device eth0 priority 0; }; "+
		"add rule netdev cut out tcp sport { "+strings.Join(ports, ", ")+" } tcp dport 8080 drop")
	read := b.claim(b.connect(0, 1), lowest)
	busy := b.claim(b.connect(0, 1), b.register())
	b.await(coflow.MB, flood(busy.client, busy.server))
	b.expectProgress([]*gapWatch{watchGaps(read.client, read.server)}, func() {
		time.Sleep(time.Second)
		for _, p := range lossy {
			p.client.Write(make([]byte, 30*coflow.KB))
		}
		time.Sleep(4 * time.Second)
	})
}
