package tunnel_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const part = 50_000

// tooMuch is more than a server takes that does not read.
const tooMuch = 100 << 20

var errJob = errors.New("the disk has failed")

// expectBlockSucceeds wants no connection broken.
func (b *testbed) expectBlockSucceeds(want client.State, job func(*client.Scope) error) {
	b.Helper()
	if cf, err := b.job.Coflow(b.ctx, "", job); err != nil || cf.State != want {
		b.Errorf("the block gave %v, and its coflow is %v", err, cf.State)
	}
}

// sendPart returns both ends of a library's connection whose server has read a part of an upload.
func (b *testbed) sendPart(s *client.Scope, target net.Listener) (near net.Conn, far *net.TCPConn) {
	near = must(s.DialContext(b.ctx, "tcp", net.JoinHostPort("h1", strconv.Itoa(allowedPort))))
	far = b.own(must(target.Accept()))
	must(far.Write([]byte{1})) // A greeting is no answer to what follows it.
	must(near.Read(make([]byte, 1)))
	must(near.Write(make([]byte, part)))
	must(io.ReadFull(far, make([]byte, part)))
	return near, far
}

func TestHowGosCoflowFails(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	// Each way leaves time in which a clean end would reach the server.
	const pause = 300 * time.Millisecond
	for name, fail := range map[string]func(conn net.Conn, cancel func()) error{
		"long after Close": func(conn net.Conn, _ func()) error { conn.Close(); time.Sleep(pause); return errJob },
		"by a panic":       func(conn net.Conn, _ func()) error { defer time.Sleep(pause); defer conn.Close(); panic(errJob) },
		"by its context":   func(conn net.Conn, cancel func()) error { conn.Close(); time.Sleep(pause); cancel(); return nil },
		"with it open":     func(_ net.Conn, cancel func()) error { cancel(); return nil },
	} {
		arrived := make(chan error, 1)
		func() {
			defer func() {
				if r := recover(); r != nil && r != errJob {
					panic(r)
				}
			}()
			ctx, cancel := context.WithCancel(b.ctx)
			defer cancel()
			_, err := b.job.Coflow(ctx, "", func(s *client.Scope) error {
				near, far := b.sendPart(s, target)
				go func() { _, err := io.ReadAll(far); arrived <- err }()
				return fail(near, cancel)
			})
			if err == nil {
				t.Errorf("a job that failed %s gave no error", name)
			}
		}()
		if err := <-arrived; !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a job failed %s, and its server read to %v, want a reset", name, err)
		}
	}
}

// An answer to one piece of an upload does not make the upload whole.
func TestAFailedGoJobResetsAConnectionThatHasBeenAnswered(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for name, exchange := range map[string]func(near net.Conn, far *net.TCPConn){
		"acknowledged its part": func(near net.Conn, far *net.TCPConn) {
			must(far.Write([]byte{1}))
			must(near.Read(make([]byte, 1)))
		},
		"said no more than its greeting": func(_ net.Conn, far *net.TCPConn) { must(0, far.CloseWrite()) },
	} {
		arrived := make(chan error, 1)
		_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.uploadPart(s, target)
			exchange(near, far)
			go func() { _, err := io.ReadAll(far); arrived <- err }()
			near.Close()
			time.Sleep(300 * time.Millisecond) // A clean end would reach the server in this time.
			return errJob
		})
		if err := <-arrived; !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a server that had %s read to %v, want a reset", name, err)
		}
	}
}

// The job goes on, and may succeed. Its first server must not take the part for the whole.
func TestGosCoflowResetsAConnectionWhoseLastWriteFailed(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for _, closes := range []bool{true, false} {
		arrived := make(chan error, 1)
		must(b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.sendPart(s, target)
			go func() { _, err := io.ReadAll(far); far.Close(); arrived <- err }()
			must(0, near.SetWriteDeadline(time.Now()))
			if _, err := near.Write(make([]byte, part)); err == nil {
				t.Error("a write after the deadline gave no error")
			}
			if closes {
				near.Close()
			}
			s.AcceptBroken()
			return nil
		}))
		if err := <-arrived; !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("with Close %v, the server read to %v, want a reset", closes, err)
		}
	}
}

// Both of these sources look for a way to the socket that avoids Write and ReadFrom.
func TestGosCoflowSeesAFailedCopy(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	file := must(os.CreateTemp(t.TempDir(), ""))
	defer file.Close()
	must(0, file.Truncate(tooMuch))
	for _, source := range []io.Reader{&net.Buffers{make([]byte, tooMuch)}, file} {
		arrived := make(chan error, 1)
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near := must(s.Connect("h1", allowedPort))
			far := b.own(must(target.Accept()))
			must(near.Write(make([]byte, part)))
			must(io.ReadFull(far, make([]byte, part)))
			must(0, near.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			if _, err := io.Copy(near, source); err == nil {
				t.Error("a copy that nobody read gave no error")
			}
			go func() { _, err := io.ReadAll(far); far.Close(); arrived <- err }()
			return nil
		})
		if read := <-arrived; err == nil || !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("from a %T the call gave %v, and the server read to %v, want an error and a reset", source, err, read)
		}
	}
}

func TestGosCoflowResetsAConnectionWhoseWriteOutlastsTheJob(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	file := must(os.CreateTemp(t.TempDir(), ""))
	defer file.Close()
	must(0, file.Truncate(tooMuch))
	for _, source := range []io.Reader{bytes.NewReader(make([]byte, tooMuch)), file, io.NewSectionReader(file, 0, tooMuch)} {
		arrived := make(chan error, 1)
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near := must(s.Connect("h1", allowedPort))
			far := b.own(must(target.Accept()))
			go func() {
				_, _ = io.Copy(near, source)
				_, err := io.Copy(io.Discard, far)
				far.Close()
				arrived <- err
			}()
			must(far.Read(make([]byte, 1)))
			return nil
		})
		if read := <-arrived; err == nil || !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("from a %T the call gave %v, and the server read to %v, want an error and a reset", source, err, read)
		}
	}
}

// A job that relays its input, as netcat does, leaves that copy behind. Only the job knows whether its source has more.
func TestGosCoflowEndsACopyThatRestsOnlyOnTheJobsWord(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for _, whole := range []bool{true, false} {
		input, typed := io.Pipe()
		defer typed.Close()
		arrived := make(chan error, 1)
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near := must(s.Connect("h1", allowedPort))
			far := b.own(must(target.Accept()))
			go io.Copy(near, input)
			must(typed.Write([]byte("?")))
			must(far.Read(make([]byte, 1)))
			go func() { _, err := io.ReadAll(far); far.Close(); arrived <- err }()
			if whole {
				return near.CloseWrite()
			}
			return nil
		})
		if read := <-arrived; (err == nil) != whole || (read == nil) != whole || !whole && !strings.Contains(err.Error(), "call CloseWrite") {
			t.Errorf("with CloseWrite %v the call gave %v, and the server read to %v", whole, err, read)
		}
	}
}

func TestGosCoflowResetsWhenItsProcessIsKilled(t *testing.T) {
	const agentVariable = "TEST_DOOMED_JOBS_AGENT"
	if agent := os.Getenv(agentVariable); agent != "" {
		job := must(client.New(client.Config{
			Agent: agent, Coordinators: strings.Fields(os.Getenv("TEST_COORDINATORS")), Token: os.Getenv("TEST_TOKEN"), CA: []byte(os.Getenv("TEST_CA")),
		}))
		must(job.Coflow(t.Context(), "", func(s *client.Scope) error {
			must(must(s.Connect("h1", allowedPort)).Write(make([]byte, part)))
			must(must(s.DialContext(t.Context(), "tcp", "h1:8080")).Write(make([]byte, part)))
			time.Sleep(time.Minute)
			return errJob
		}))
	}
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	job := exec.CommandContext(b.ctx, must(os.Executable()), "-test.run=^"+t.Name()+"$")
	job.Env = append(os.Environ(), agentVariable+"="+b.Socket(0), "TEST_COORDINATORS="+strings.Join(b.Config.APIAddresses(), " "),
		"TEST_TOKEN="+b.Secrets.TenantTokens[cluster.DefaultTenant], "TEST_CA="+string(must(os.ReadFile(b.Layout.CA()))))
	job.Stdout, job.Stderr = t.Output(), t.Output()
	must(0, job.Start())
	servers := []net.Conn{b.own(must(target.Accept())), b.own(must(target.Accept()))}
	for _, far := range servers {
		must(io.ReadFull(far, make([]byte, part)))
	}
	must(0, job.Process.Kill())
	_ = job.Wait()
	for _, far := range servers {
		b.expectReset("the server", far)
	}
}

// tls.Conn.Close writes the closing message whether or not the job has failed, as on plain TCP. That is no word of the job's.
func TestTheClosingMessageOfTLSEndsNoConnection(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	for _, library := range []bool{false, true} {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			var end <-chan error
			cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
				raw, far := b.dial(s, library)
				conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
				go conn.Write(make([]byte, part))
				must(io.ReadFull(far, make([]byte, part)))
				must(conn.Write(nil)) // This waits for the other write to return.
				end = endOf(far.NetConn().(endless).Conn)
				s.AcceptBroken()
				conn.Close()
				return nil
			})
			if read := <-end; err == nil || !strings.Contains(err.Error(), "call CloseWrite") || cf.State != client.Cancelled || !errors.Is(read, syscall.ECONNRESET) {
				t.Errorf("%s, library %v: the call gave %v and %v, and the server's socket %v", tls.VersionName(version), library, cf.State, err, read)
			}
		}
	}
}

// A strict server takes a stream for whole only if TLS's closing message has come.
func TestAGoJobThatSucceedsEndsItsTLSStreams(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		arrived := make(chan error, 1)
		serve := func() {
			far := b.own(must(target.Accept()))
			defer far.Close()
			got, err := io.ReadAll(tls.Server(endless{far}, certified.TLS))
			if len(got) != part {
				err = errors.Join(err, io.ErrShortWrite)
			}
			arrived <- err
		}
		b.expectOnlyTheWordCompletes(tls.VersionName(version), func(s *client.Scope) error {
			go serve()
			raw := must(s.Connect("h1", allowedPort))
			conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
			must(conn.Write(make([]byte, part)))
			return errors.Join(conn.CloseWrite(), raw.CloseWrite(), conn.Close(), <-arrived)
		})
	}
}

// An endless connection takes TCP's end for an error.
type endless struct{ net.Conn }

func (c endless) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == io.EOF {
		err = errors.New("no closing message has come") // Between records, TLS takes io.ErrUnexpectedEOF for io.EOF.
	}
	return n, err
}

// The leader stands still for longer than the job waits, and then finds the registration among its requests.
func TestGosCoflowWithdrawsARegistrationThatIsStillOnItsWay(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	for range 10 {
		resume := must(b.Inject(b.ctx, fault.PauseLeader, 0))
		resumed := make(chan error, 1)
		time.AfterFunc(400*time.Millisecond, func() { resumed <- resume() })
		ctx, cancel := context.WithTimeout(b.ctx, 200*time.Millisecond)
		_, _ = b.job.Coflow(ctx, "", func(*client.Scope) error { return errJob })
		cancel()
		must(0, <-resumed)
	}
	must(b.job.Cancel(b.ctx, b.coflow.ID, "not needed"))
	for _, cf := range must(b.job.List(b.ctx, client.Filter{})) {
		if !cf.State.Ended() {
			t.Errorf("coflow %d is still %v", cf.ID, cf.State)
		}
	}
}

func TestGosCloseWriteEndsAConnectionAtOnce(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	must(b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		conn := must(s.Connect("h1", allowedPort))
		far := b.own(must(target.Accept()))
		defer far.Close()
		must(conn.Write(make([]byte, part)))
		must(0, errors.Join(conn.CloseWrite(), conn.Close()))
		if got, err := io.ReadAll(far); len(got) != part || err != nil {
			t.Errorf("the server read %d bytes and then %v", len(got), err)
		}
		return nil
	}))
}

// A library never calls CloseWrite. Its connections must not pile up until the job returns.
func TestGosCoflowLetsGoOfConnectionsThatHaveTheirAnswers(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const limit = 100
	b := newLimitedTestbed(t, limit)
	go http.Serve(b.listen(allowedPort), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "hello") }))
	must(b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		for range 2 * limit {
			web := http.Client{Transport: &http.Transport{DialContext: s.DialContext}}
			must(io.ReadAll(must(web.Get("http://h1:8080")).Body))
			web.CloseIdleConnections()

			conn := must(s.Connect("h1", allowedPort))
			must(io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"))
			must(io.ReadAll(conn))
			b.check(errors.Join(conn.CloseWrite(), conn.Close()))
		}
		s.ConfirmReceived()
		return nil
	}))
}

func TestGosCoflowTakesARetryOnlyOnTheJobsWord(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for want, word := range map[client.State]func(*client.Scope){
		client.Cancelled: func(*client.Scope) {}, client.Unverified: (*client.Scope).AcceptBroken, client.Complete: (*client.Scope).ConfirmReceived,
	} {
		cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			conn := must(s.Connect("h1", allowedPort))
			far := b.own(must(target.Accept()))
			must(conn.Write(make([]byte, part)))
			must(0, errors.Join(conn.SetLinger(0), conn.Close()))
			b.expectReset("the server", far)
			word(s)
			return nil
		})
		if got := must(b.job.Get(b.ctx, cf.ID)).State; got != want || cf.State != want || (err != nil) != (want == client.Cancelled) {
			t.Errorf("a connection that was given up gave %v, and its coflow is %v, want %v", err, got, want)
		}
	}
}

// The restarted agent cannot answer for the time before, but the call has seen all that it needs.
func TestGosCoflowCompletesThoughItsAgentHasRestarted(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		b.restart(0)
		near, far := b.uploadPart(s, target)
		endOf(far)
		return near.CloseWrite()
	})
	if err != nil || cf.State != client.Complete {
		t.Errorf("the coflow is %v (%v)", cf.State, err)
	}
}

// In TLS 1.3 they look like the closing message.
func TestGosCoflowCarriesTwoBytesOfTLS(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	go func() {
		far := tls.Server(b.own(must(target.Accept())), certified.TLS)
		defer far.Close()
		io.Copy(far, far)
	}()
	must(b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		conn := tls.Client(must(s.Connect("h1", allowedPort)), &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13})
		defer conn.Close()
		for _, writes := range [][]string{{"ab"}, {"cd", "ef"}, {"gh", "ijk"}} {
			for _, text := range writes {
				must(0, conn.SetWriteDeadline(time.Now().Add(time.Minute)))
				must(io.WriteString(conn, text))
			}
			want := strings.Join(writes, "")
			if got := must(io.ReadAll(io.LimitReader(conn, int64(len(want))))); string(got) != want {
				t.Errorf("the echo is %q, want %q", got, want)
			}
		}
		s.ConfirmReceived()
		return nil
	}))
}

// A trickle is an endless source that is slower than its connection, so a copy from it is nearly always between two writes.
type trickle struct{}

func (trickle) Read([]byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return 1, nil
}

func TestGosCoflowSeesACopyOutlastAJobThatClosesItsConnection(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	input, typed := io.Pipe()
	defer typed.Close()
	for source, want := range map[io.Reader]error{trickle{}: syscall.ECONNRESET, io.MultiReader(strings.NewReader("?"), input): syscall.ECONNRESET} {
		arrived := make(chan error, 1)
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near := must(s.Connect("h1", allowedPort))
			defer near.Close()
			far := b.own(must(target.Accept()))
			go near.ReadFrom(source)
			must(far.Read(make([]byte, 1)))
			go func() {
				_, err := io.Copy(io.Discard, far)
				far.Close()
				arrived <- err
			}()
			return nil
		})
		if read := <-arrived; (err == nil) != (want == nil) || !errors.Is(read, want) {
			t.Errorf("from a %T the call gave %v, and the server read to %v, want %v", source, err, read, want)
		}
	}
}

// The server ends its answer early, and reads on.
func TestGosCoflowSeesACopyToAServerThatHasEndedItsAnswer(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for _, outcome := range []error{nil, errors.New("the job has failed")} {
		arrived := make(chan error, 1)
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near := must(s.Connect("h1", allowedPort))
			defer near.Close()
			far := b.own(must(target.Accept()))
			go near.ReadFrom(trickle{})
			must(far.Read(make([]byte, 1)))
			must(far.Write([]byte("!")))
			must(0, far.CloseWrite())
			must(io.ReadAll(near))
			must(io.ReadFull(far, make([]byte, 2))) // The copy goes on after the answer.
			go func() {
				_, err := io.Copy(io.Discard, far)
				far.Close()
				arrived <- err
			}()
			return outcome
		})
		if read := <-arrived; err == nil || !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("after %v the call gave %v, and the server read to %v, want an error and a reset", outcome, err, read)
		}
	}
}

// A proxy copies both ways, and closes both sides when the answer has ended. Its other copy then rests in its source,
// and is whole only if the proxy says so with CloseWrite.
func TestHowGosCoflowEndsAProxysConnection(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target, front := b.listen(allowedPort), must(net.Listen("tcp", "127.0.0.1:0"))
	defer front.Close()
	for name, c := range map[string]struct {
		pipe, sourceFirst, goesOn, backsUp, staysOpen, breaks bool
		outcome                                               error
		whole                                                 bool
	}{
		"the connection is closed first":     {whole: true},
		"the source is closed first":         {sourceFirst: true, whole: true},
		"the source is a pipe":               {pipe: true, whole: true},
		"the proxy says nothing":             {sourceFirst: true},
		"the job fails":                      {sourceFirst: true, outcome: errors.New("the job has failed")},
		"the upload goes on after an answer": {goesOn: true},
		"the upload waits for room":          {pipe: true, sourceFirst: true, backsUp: true},
		"the server has not hung up":         {staysOpen: true},
		"the source breaks":                  {breaks: true, sourceFirst: true},
	} {
		user, source := net.Pipe()
		if !c.pipe {
			user, source = must(net.Dial("tcp", front.Addr().String())), must(front.Accept())
		}
		arrived := make(chan error, 1)
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near := must(s.Connect("h1", allowedPort))
			far := b.own(must(target.Accept()))
			copied := make(chan struct{})
			go func() {
				defer close(copied)
				io.Copy(near, source)
			}()
			upload := func() {
				must(user.Write([]byte("?")))
				must(io.ReadFull(far, make([]byte, 1)))
			}
			upload()
			for chunk := make([]byte, 1<<20); c.backsUp; {
				user.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
				if n, _ := user.Write(chunk); n == 0 {
					user.SetWriteDeadline(time.Time{})
					go user.Write(make([]byte, 64<<20)) // The source must still have more if some room is found.
					break
				}
			}
			must(far.Write([]byte("!")))
			if c.staysOpen {
				must(io.ReadFull(near, make([]byte, 1)))
			} else {
				must(0, far.CloseWrite())
				must(io.Copy(io.Discard, near))
			}
			if c.goesOn {
				upload()
			}
			if c.breaks {
				must(0, errors.Join(user.(*net.TCPConn).SetLinger(0), user.Close()))
				<-copied
			}
			if c.whole {
				must(0, near.CloseWrite())
				s.ConfirmReceived()
			}
			if !c.sourceFirst {
				near.Close()
				time.Sleep(50 * time.Millisecond) // The copy is still under way when the closed connection is first judged.
			}
			source.Close()
			go func() {
				_, err := io.Copy(io.Discard, far)
				far.Close()
				arrived <- err
			}()
			<-copied
			near.Close()
			return c.outcome
		})
		user.Close()
		if read := <-arrived; (err == nil) != c.whole || (read == nil) != c.whole {
			t.Errorf("when %s, the call gave %v, and the server read to %v", name, err, read)
		}
	}
}

func TestADeadlineThatHasPassedFailsNoJob(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	_, err := b.job.Coflow(b.ctx, "late", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		go func() {
			io.Copy(io.Discard, far)
			far.Write([]byte("ok"))
			far.Close()
		}()
		return errors.Join(near.SetDeadline(time.Now()), near.CloseWrite())
	})
	if err != nil {
		t.Error(err)
	}
}

// The proxy's download has had only a greeting, which came before the upload that is cut off.
func TestAGreetingIsNoAnswerToAProxysLaterUpload(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	user, source := net.Pipe()
	defer user.Close()
	arrived := make(chan error, 1)
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near := must(s.Connect("h1", allowedPort))
		far := b.own(must(target.Accept()))
		var copies sync.WaitGroup
		copies.Go(func() { io.Copy(near, source) })
		copies.Go(func() {
			io.Copy(source, near)
			source.Close()
		})
		must(far.Write([]byte("!")))
		must(io.ReadFull(user, make([]byte, 1)))
		must(user.Write([]byte("?")))
		must(io.ReadFull(far, make([]byte, 1)))
		b.check(far.CloseWrite())
		go func() {
			_, err := io.Copy(io.Discard, far)
			far.Close()
			arrived <- err
		}()
		copies.Wait()
		near.Close()
		return nil
	})
	if read := <-arrived; err == nil || read == nil {
		t.Errorf("the call gave %v, and the server read to %v", err, read)
	}
}
