package blackbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// injectOn injects a fault into a host.
func (x trial) injectOn(name string, host int) (undo func()) {
	if name == "wipe-host" { // It is not drawn at random.
		defer x.hosts[host].reboot()
		name = "wipe-agent"
	}
	return hostFaults[name].inject(target{cluster: x.cluster, host: x.hosts[host]})
}

func (x trial) expectState(id client.ID, want client.State) {
	x.t.Helper()
	if c, err := x.Get(x.ctx, id); c.State != want {
		x.t.Fatalf("the coflow is %v (%q, %v), want %v", c.State, c.Reason, err, want)
	}
}

// forward runs the command of that name on h0, and returns both ends of a connection through it to h1.
func (x trial) forward(name string) (cmd *exec.Cmd, near, far net.Conn) {
	h0 := x.hosts[0]
	h1 := x.hosts[1]
	server, err := net.Listen("tcp", h1.address(serverPort))
	h1.must(err)
	defer server.Close()
	cmd = x.launch(h0, "forward", fmt.Sprint("h1:", serverPort), "--listen", fmt.Sprint(serverPort), "--name", name)
	for near == nil && x.ctx.Err() == nil {
		time.Sleep(tick)
		near, _ = net.Dial("tcp", h0.address(serverPort))
	}
	h0.must(x.ctx.Err())
	far, err = server.Accept()
	h1.must(err)
	return cmd, near, far
}

// No leader hears of the connection before the seal, so the coflow ends while that still runs.
func TestAnUnverifiedEndingCutsOffNoTunnel(t *testing.T) {
	outage := 3 * time.Second
	if *long {
		outage = 75 * time.Second
	}
	t.Parallel()
	x := newTrial(t, outage+45*time.Second)
	x.hosts[2].kill()
	c := x.registerFor(0, "tunnel", 0)
	heal0 := x.injectOn("cut-leases", 0)
	heal1 := x.injectOn("cut-leases", 1)
	forward, near, far := x.forward("tunnel")
	forward.Process.Signal(os.Interrupt) // The command seals the coflow with no word, and leaves the connection open.
	x.expect("forward", forward.Wait(), nil)
	stop, written := make(chan struct{}), make(chan int64, 1)
	go func() {
		defer far.Close()
		for n := int64(0); ; n += 1000 {
			select {
			case <-stop:
				written <- n
				return
			case <-time.After(tick):
				far.Write(randomBytes(1000))
			}
		}
	}()
	var got byteMeter
	read := make(chan error)
	go func() {
		_, err := io.Copy(&got, near)
		read <- err
	}()
	time.Sleep(outage)
	x.Wait(x.ctx, c.ID)
	x.expectState(c.ID, client.Unverified)
	heal0()
	heal1()
	time.Sleep(settleTime) // The hosts hear of the ending.
	close(stop)
	x.expect("the connection", <-read, nil)
	if n := <-written; got.Load() != n {
		t.Errorf("the connection gave %d of %d bytes", got.Load(), n)
	}
	near.Close()
	x.expectState(c.ID, client.Unverified)
}

// download carries some bytes from h1 to h0 through a tunnel, and reports whether its receiver has them all.
func (x trial) download(ticket string) bool {
	way := openTunnel(x.hosts[0], x.hosts[1], ticket)
	defer way.server.Close()
	defer way.events.Close()
	near, far := way.connect()
	content := randomBytes(1000)
	go func() {
		far.Write(content)
		far.Close()
	}()
	got, err := io.ReadAll(near)
	return errors.Join(err, near.Close()) == nil && bytes.Equal(got, content)
}

func TestTheJobsWordNeedsNoHost(t *testing.T) {
	t.Parallel()
	x := newTrial(t, 45*time.Second)
	x.hosts[2].kill()
	c := x.registerFor(0, "tunnel", 0)
	x.expectComplete(c.ID, client.Seal{Tunnels: true, Received: x.download(c.Ticket)})
	c = x.registerFor(0, "cut off", 0)
	defer x.injectOn("cut-leases", 0)()
	defer x.injectOn("cut-leases", 1)()
	x.expectComplete(c.ID, client.Seal{Tunnels: true, Received: x.download(c.Ticket), AcceptBroken: true}) // The word alone would wait for these two.
}

// start opens both ends of a flow from h0, and returns its reader and how it ends for its writer.
func (x trial) start(ticket string, flow client.Flow, to string, size int) (*client.Reader, <-chan error) {
	r, err := x.on[to].Receive(x.ctx, ticket, flow)
	x.hosts[0].must(err)
	w, err := x.on["h0"].Send(x.ctx, ticket, flow, to)
	x.hosts[0].must(err)
	sent := make(chan error, 1)
	go func() {
		w.Write(randomBytes(size))
		sent <- w.Close()
	}()
	return r, sent
}

func TestATaskThatDiesAfterItsLastByteIsRetriedAnywhere(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const size = 100_000
	x := newTrial(t, 90*time.Second)
	finish := func(r *client.Reader, sent <-chan error) {
		t.Helper()
		if n, err := io.Copy(io.Discard, r); n != size || err != nil {
			t.Errorf("attempt %d gave %d bytes and %v", r.Flow().Attempt, n, err)
		}
		x.expect("the writer", <-sent, nil)
	}
	for _, host := range []string{"h1", "h2"} {
		c := x.register("retried on " + host)
		seal := client.FirstFlows(2)
		seal.Attempts = map[client.FlowID]uint32{0: 1}
		x.expect("the seal", errorOf(x.Seal(x.ctx, c.ID, seal)), nil)
		finish(x.start(c.Ticket, client.Flow{}, "h1", size))
		retry, sent := x.start(c.Ticket, client.Flow{Attempt: 1}, host, size)
		time.Sleep(settleTime)
		x.expect("its sibling", x.move(c.Ticket, 1, "h1", 1), nil)
		time.Sleep(settleTime)
		x.expectState(c.ID, client.Active)
		finish(retry, sent)
		x.expect("the coflow", errorOf(x.Wait(x.ctx, c.ID)), nil)
		finish(x.start(c.Ticket, client.Flow{Attempt: 2}, host, size)) // The job noticed a death only after the end.
	}
}

func TestACoflowOutlastsAMinuteInWhichNeitherOfItsHostsIsHeard(t *testing.T) {
	x := newLongTrial(t)
	c := x.register("unheard")
	sent := make(chan error, 1)
	go func() { sent <- x.move(c.Ticket, 0, "h1", 25e6) }()
	time.Sleep(time.Second)
	heal0 := x.injectOn("cut-leases", 0)
	heal1 := x.injectOn("cut-leases", 1)
	time.Sleep(72 * time.Second)
	heal0()
	heal1()
	x.expect("the flow", <-sent, nil)
	x.expect("its coflow", errorOf(x.SealAndWait(x.ctx, c.ID, client.FirstFlows(1))), nil)
}

func TestUnheardAcksSurviveRestarts(t *testing.T) {
	for _, kind := range []string{"stop-agent", "kill-agent"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			x := newTrial(t, 45*time.Second)
			c := x.register("unreported")
			for _, member := range x.coordinators {
				member.kill()
			}
			x.expect("the flow", x.move(c.Ticket, 0, "h1", 1000), nil)
			x.on["h0"].Close()
			x.on["h1"].Close()
			if kind == "kill-agent" {
				time.Sleep(settleTime)
			}
			x.injectOn(kind, 0)()
			x.injectOn(kind, 1)()
			for _, member := range x.coordinators {
				member.start()
			}
			x.expectComplete(c.ID, client.FirstFlows(1))
			if count := x.count(c.ID); count != 1000 {
				t.Errorf("the coflow is complete with %d bytes", count)
			}
		})
	}
}
