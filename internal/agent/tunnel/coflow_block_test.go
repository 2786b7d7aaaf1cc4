package tunnel_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Each case of python/tests/test_block_endings.py is a subtest, on a cluster of its own.
func TestHowAPythonBlockEnds(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "python3")
	t.Parallel()
	for _, name := range []string{
		"an_exception_inside_the_sockets_own_with_resets_it",
		"a_job_that_is_terminated_resets_its_sockets",
		"success_means_that_the_server_read_the_bytes",
		"a_server_that_hangs_up_at_once_is_no_success",
		"a_connection_that_was_made_is_not_made_again",
		"bytes_in_a_sockets_file_are_sent_or_missed",
		"a_socket_that_was_wrapped_is_ended_too",
		"a_forked_worker_does_not_hold_the_block_up",
		"giving_up_in_the_queue_leaves_no_coflow",
		"giving_up_withdraws_a_registration_that_is_still_on_its_way",
		"every_other_way_of_failing_resets_too",
		"a_job_that_is_killed_resets_its_sockets",
		"a_socket_that_is_closed_in_good_order_ends_at_once",
		"a_retry_needs_the_jobs_word",
		"a_forked_process_that_exits_leaves_the_block_alone",
		"wrapped_sockets_in_turn_hold_few_files",
		"bytes_in_a_wrapped_sockets_file_are_sent_or_missed",
		"bytes_in_a_wrapped_sockets_text_file_are_sent",
		"bytes_in_an_asyncio_writer_are_sent_or_missed",
		"text_in_a_wrapped_sockets_two_way_file_is_sent_or_missed",
		"a_failed_job_ends_no_tls_stream",
		"a_failed_task_of_asyncio_ends_no_tls_stream",
		"text_in_any_file_of_a_socket_is_sent",
		"text_in_a_file_of_the_descriptor_is_sent",
		"a_send_through_tls_that_timed_out_ends_in_a_reset",
		"only_a_job_that_succeeds_ends_its_tls_stream",
		"a_failed_job_shuts_no_tls_socket_down",
		"the_collector_ends_no_tls_stream_of_a_failed_task",
		"a_send_that_timed_out_ends_in_a_reset",
		"a_files_write_that_timed_out_ends_in_a_reset",
		"a_sendfile_that_timed_out_ends_in_a_reset",
		"a_files_write_through_tls_that_timed_out_ends_in_a_reset",
		"a_job_may_go_on_from_where_it_timed_out",
		"a_write_that_a_signal_interrupts_ends_in_a_reset",
		"a_duplicate_ends_no_failed_stream",
		"a_cancelled_write_of_asyncio_ends_in_a_reset",
		"a_failed_task_ends_no_stream_with_write_eof",
		"a_write_that_outlasts_the_block_ends_in_a_reset",
		"a_failed_jobs_shutdown_wakes_its_threads",
		"a_failed_job_ends_no_stream_through_a_wrapped_duplicate",
		"many_small_writes_in_an_asyncio_writer_are_sent_or_missed",
		"a_sendall_that_refuses_its_argument_cuts_nothing_short",
		"a_tls_socket_needs_no_name",
		"closing_one_descriptor_leaves_the_others_their_stream",
		"a_copy_of_the_descriptor_ends_no_stream_of_a_failed_job",
		"a_grandchild_ends_no_stream_of_a_failed_job",
		"a_child_whose_descriptors_are_hidden_ends_no_stream_of_a_failed_job",
		"an_exit_stack_ends_no_stream_after_a_callback_has_failed",
		"a_hidden_child_that_is_older_than_a_socket_holds_up_no_end",
		"a_hidden_child_that_is_sent_a_descriptor_ends_no_stream_of_a_failed_job",
		"an_abort_resets_a_stream_whose_server_has_greeted_and_hung_up",
		"the_next_connect_ends_no_stream_that_a_child_has_yet_to_write",
		"a_copy_that_is_left_open_holds_up_no_reset",
		"only_a_socket_that_asyncio_has_shown_is_searched_for_copies",
		"a_socket_whose_descriptor_was_not_copied_ends_at_once",
		"a_try_that_fails_is_reset_although_the_job_goes_on",
		"a_try_through_tls_that_fails_is_reset_although_the_job_goes_on",
		"a_file_that_is_dropped_ends_no_stream_of_a_failed_job",
		"asyncios_close_asks_no_child_for_its_descriptors",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBlock(t, name)
		})
	}
}

func runBlock(t *testing.T, name string) {
	b := newTestbed(t)
	must(b.job.Cancel(b.ctx, b.coflow.ID, "not needed"))
	must(b.Admin.Admin().PutTenant(b.ctx, &apiv1.PutTenantRequest{Name: cluster.DefaultTenant, MaxActive: new(uint32(1))}))
	tests := exec.CommandContext(b.ctx, "python3", "-B", "../../../python/tests/test_block_endings.py", "Endings.test_"+name)
	tests.Env = append(os.Environ(), "PYTHONPATH=../../../python", "TEST_SERVER_IP="+b.targetIP(),
		"SHUFFLEFAIR_AGENT="+b.Socket(0), "SHUFFLEFAIR_TOKEN_FILE=", "SHUFFLEFAIR_TOKEN="+b.Secrets.TenantTokens[cluster.DefaultTenant])
	if out, err := tests.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestAPythonBlockResetsAFailedTryInAFileOfTheBareDescriptor(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T210", Symptom: "'a clean end after 5 bytes' != 'reset'", Parallel: true}) {
		return
	}
	testenv.Need(t, "python3")
	runBlock(t, "a_try_that_fails_in_a_file_of_the_bare_descriptor_is_reset")
}

func TestAPythonBlockEndsACopyOfAClosedSocketsDescriptor(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "python3")
	t.Parallel()
	runBlock(t, "a_copy_of_the_descriptor_outlives_its_socket")
}

func TestGosCoflowLeavesNoCoflowWhenItGivesUpInTheQueue(t *testing.T) {
	t.Parallel()
	b := newTestbed(t) // its coflow takes the tenant's one place
	must(b.Admin.Admin().PutTenant(b.ctx, &apiv1.PutTenantRequest{Name: cluster.DefaultTenant, MaxActive: new(uint32(1))}))
	within := func(patience time.Duration, name string) error {
		ctx, cancel := context.WithTimeout(b.ctx, patience)
		defer cancel()
		_, err := b.job.Coflow(ctx, name, func(*client.Scope) error { return nil })
		return err
	}
	if err := within(time.Second, "impatient"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal("it was not queued:", err)
	}
	must(b.job.Cancel(b.ctx, b.coflow.ID, "make room"))
	if err := within(10*time.Second, "next"); err != nil {
		t.Errorf("on an idle cluster the next job got %q, since the one that gave up is %v", err, must(b.job.Find(b.ctx, "", "impatient")).State)
	}
}

// A job that fails closes its connections on the way out, as Go programs do.
func TestGosCoflowResetsWhatAFailedJobHasClosed(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target, arrived := b.listen(allowedPort), make(chan error, 1)
	go func() {
		_, err := io.ReadAll(b.own(must(target.Accept())))
		arrived <- err
	}()
	_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		conn := must(s.Connect("h1", allowedPort))
		defer conn.Close()
		must(conn.Write(make([]byte, 50_000)))
		time.Sleep(200 * time.Millisecond)
		return errors.New("the disk has failed")
	})
	if <-arrived == nil {
		t.Error("the server read a clean end after a part of the data")
	}
}

// The job closes its connection, and goes on with a copy from File, as one does that hands it to a command.
func TestGosCoflowEndsACopyOfAConnection(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for _, c := range []struct {
		name  string
		job   func(conn *client.Conn, copied *os.File, far *net.TCPConn) error
		whole bool
	}{
		{"the copy stays open", func(conn *client.Conn, copied *os.File, _ *net.TCPConn) error {
			conn.Close()
			must(copied.WriteString("hello"))
			return nil
		}, true},
		{"both stay open, and block", func(_ *client.Conn, copied *os.File, _ *net.TCPConn) error {
			copied.Fd()
			must(copied.WriteString("hello"))
			return nil
		}, true},
		{"the copy reads the answer", func(conn *client.Conn, copied *os.File, far *net.TCPConn) error {
			conn.Close()
			must(far.Write([]byte("go")))
			time.Sleep(200 * time.Millisecond)
			copied.SetDeadline(time.Now().Add(10 * time.Second))
			if _, err := io.ReadFull(copied, make([]byte, 2)); err != nil {
				return err
			}
			must(copied.WriteString("hello"))
			return copied.Close()
		}, true},
		{"the job fails after the server's last word", func(conn *client.Conn, copied *os.File, far *net.TCPConn) error {
			must(far.Write([]byte("go")))
			far.CloseWrite()
			must(io.ReadAll(conn))
			conn.Close()
			must(copied.WriteString("he"))
			copied.Close()
			time.Sleep(300 * time.Millisecond) // A clean end would reach the server before the coflow is cancelled.
			return errors.New("the disk has failed")
		}, false},
		{"the job gives the connection up", func(conn *client.Conn, _ *os.File, _ *net.TCPConn) error {
			conn.SetLinger(0)
			return conn.Close()
		}, false},
	} {
		ctx, cancel := context.WithTimeout(b.ctx, 20*time.Second)
		arrived := make(chan string, 1)
		_, err := b.job.Coflow(ctx, "", func(s *client.Scope) error {
			conn := must(s.Connect("h1", allowedPort))
			copied, far := must(conn.File()), b.own(must(target.Accept()))
			t.Cleanup(func() { copied.Close() })
			go func() {
				defer far.Close()
				if text, err := io.ReadAll(far); err == nil {
					arrived <- string(text)
				} else {
					arrived <- "a reset"
				}
			}()
			return c.job(conn, copied, far)
		})
		want := map[bool]string{true: "hello", false: "a reset"}[c.whole]
		if got := <-arrived; got != want || (err == nil) != c.whole || ctx.Err() != nil {
			t.Errorf("%s: the server got %q, and the call %v", c.name, got, err)
		}
		cancel()
	}
}

// docs/tunnels.md: "give s.DialContext to an http.Transport".
func TestGosCoflowCarriesHTTPS(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	server.Listener.Close()
	server.Listener = b.listen(allowedPort)
	server.StartTLS()
	defer server.Close()
	for _, way := range []string{"left open", "CloseIdleConnections", "DisableKeepAlives"} {
		const rounds = 50
		var failures []error
		for range rounds {
			_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
				web := http.Client{Transport: &http.Transport{
					DialContext: s.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: way == "DisableKeepAlives",
				}}
				if way == "CloseIdleConnections" {
					defer web.CloseIdleConnections()
				}
				answer := must(web.Post("https://h1:8080", "text/plain", strings.NewReader("hello")))
				defer answer.Body.Close()
				if got := must(io.ReadAll(answer.Body)); string(got) != "hello" {
					t.Errorf("the answer is %q", got)
				}
				s.AcceptBroken() // Nothing else can tell TLS's closing message to a closed socket from a lost upload.
				return nil
			})
			if err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) > 0 {
			t.Errorf("%s: %d of %d calls failed after a whole and correct exchange: %v", way, len(failures), rounds, failures[0])
		}
	}
}

func TestAPythonBlockEndsAPolledSocketDespiteAHiddenChild(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "S61", Symptom: "the server is still waiting for the end", Parallel: true}) {
		return
	}
	testenv.Need(t, "python3")
	runBlock(t, "a_hidden_child_holds_up_no_end_of_a_socket_that_was_only_polled")
}
