"""How a block ends. These need a running cluster whose tenant may have one active coflow.

`go test ./internal/agent/tunnel -run TestHowAPythonBlockEnds` starts one, and gives each case a process, a tenant and a port.
"""

# How these cases nest their blocks, and which files they leave open, is what they test.
# ruff: noqa: SIM115, SIM117

import asyncio
import contextlib
import ctypes
import faulthandler
import gc
import io
import itertools
import multiprocessing
import os
import pickle
import queue
import resource
import select
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import reduction
from unittest import mock

import shufflefair

SERVER_IP = os.environ["TEST_SERVER_IP"]  # h1's
PORT = int(os.environ["TEST_SERVER_PORT"])
TOO_MUCH = 200_000_000  # for a server that does not read


def listen(backlog=None):
    def on_h1():
        if path := os.environ.get("TEST_SERVER_NAMESPACE"):
            with open(path) as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        return socket.create_server((SERVER_IP, PORT), backlog=backlog)

    with ThreadPoolExecutor() as thread:
        return thread.submit(on_h1).result()


def read_to_the_end(connection):
    count = 0
    try:
        while data := connection.recv(1 << 16):
            count += len(data)
    except ConnectionResetError:
        return "reset"
    return f"a clean end after {count} bytes"


def closed_but_for_its_file(s):
    with s:
        return s.makefile("w")


def greet(connection):
    connection.sendall(b"hi")
    connection.shutdown(socket.SHUT_WR)
    return read_to_the_end(connection)


def tls_contexts():
    server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    for context in server, client:
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers("aNULL:@SECLEVEL=0")
    return server, client


class Endings(unittest.TestCase):
    def setUp(self):
        self.client = shufflefair.Client()

    def serve(self, handle, backlog=None):
        """Serves one connection after another, and returns a queue of what `handle` made of each."""
        listener = listen(backlog)
        outcomes = queue.Queue()
        self.accepted = accepted = threading.Semaphore(0)

        def run():
            while True:
                with listener.accept()[0] as connection:
                    accepted.release()
                    outcome = handle(connection)
                    with contextlib.suppress(OSError):  # A forked process may hold this end too.
                        connection.shutdown(socket.SHUT_WR)
                outcomes.put(outcome)

        threading.Thread(target=run, daemon=True).start()
        return outcomes

    def reach(self, c):
        """Connects, and waits for the server. A block that fails at once can be cancelled before a tunnel has dialled."""
        s = c.connect("h1", PORT)
        self.assertTrue(self.accepted.acquire(timeout=30))
        return s

    def test_an_exception_inside_the_sockets_own_with_resets_it(self):
        """This is the example of README.md, with a source that fails half way."""

        def pieces():
            yield bytes(50_000)
            time.sleep(0.2)
            raise OSError("the disk has failed")

        outcomes = self.serve(read_to_the_end)
        with self.assertRaisesRegex(OSError, "disk"), self.client.coflow() as c:
            with c.connect("h1", PORT) as s:
                for piece in pieces():
                    s.sendall(piece)
        self.assertEqual(outcomes.get(timeout=10), "reset")

    def test_a_socket_that_is_left_open_is_reset(self):
        """T210. The block cannot see a failure that the job has caught."""
        outcomes = self.serve(read_to_the_end)

        def upload(write):
            write(bytes(50_000))
            time.sleep(0.1)
            raise OSError("the disk has failed")

        def file_of(s):
            with s:
                return s.makefile("wb")

        for writer_of in lambda s: s.sendall, lambda s: s.makefile("wb").write, lambda s: file_of(s).write:
            for dropped in False, True:
                with self.assertRaisesRegex(shufflefair.Error, "left open"), self.client.coflow() as c:
                    c.accept_broken()
                    write = writer_of(c.connect("h1", PORT))
                    with contextlib.suppress(OSError):
                        upload(write)
                    if dropped:
                        del write
                self.assertEqual(outcomes.get(timeout=10), "reset")

    def test_a_socket_that_can_have_no_more_to_send_ends_cleanly(self):
        outcomes = self.serve(read_to_the_end)
        for end in lambda s: s.close(), lambda s: s.shutdown(socket.SHUT_WR):
            with self.client.coflow() as c:
                s = c.connect("h1", PORT)
                s.sendall(b"whole")
                end(s)
            self.assertEqual(outcomes.get(timeout=10), "a clean end after 5 bytes")

    def test_a_job_that_is_terminated_resets_its_sockets(self):
        outcomes = self.serve(read_to_the_end)
        job = f"""if True:
            import os, signal, time, shufflefair
            with shufflefair.Client().coflow() as c:
                s = c.connect("h1", {PORT})
                s.sendall(bytes(50_000))
                time.sleep(0.2)
                os.kill(os.getpid(), signal.SIGTERM)
                s.sendall(bytes(50_000))
        """
        subprocess.run([sys.executable, "-B", "-c", job], check=False)
        self.assertEqual(outcomes.get(timeout=10), "reset")

    def test_success_means_that_the_server_read_the_bytes(self):
        def die_without_reading(connection):
            connection.shutdown(socket.SHUT_WR)  # it has nothing to say
            time.sleep(2)

        self.serve(die_without_reading)
        with self.assertRaises(shufflefair.Error), self.client.coflow(timeout=20) as c, c.connect("h1", PORT) as s:
            s.sendall(bytes(10_000))

    def test_a_write_to_a_server_that_has_hung_up_fails_beside_idle_connections(self):
        """In place, those leave it no standing grant."""
        listener = listen()
        with self.client.coflow(timeout=20) as c, contextlib.ExitStack() as idle:
            c.accept_broken()
            for _ in range(60):
                idle.enter_context(c.connect("h1", PORT))
                idle.enter_context(listener.accept()[0])
            for pause in 0, 0.1:
                with self.assertRaises(ConnectionError), c.connect("h1", PORT, timeout=20) as s:
                    listener.accept()[0].close()
                    s.recv(1)
                    time.sleep(pause)
                    s.sendall(bytes(TOO_MUCH))

    def test_a_burst_gets_through_a_short_backlog(self):
        def answer_slowly(connection):
            time.sleep(0.01)
            connection.sendall(connection.recv(1))

        def ask(number):
            with c.connect("h1", PORT) as s:
                s.sendall(bytes([number]))
                return s.recv(1)[0]

        self.serve(answer_slowly, backlog=5)
        with self.client.coflow() as c, ThreadPoolExecutor(20) as threads:
            self.assertEqual(list(threads.map(ask, range(20))), list(range(20)))

    def test_a_server_that_hangs_up_at_once_is_no_success(self):
        """This is a race, which 0 to 14 blocks in 1,000 have lost. So a run can pass by luck."""
        listener = listen()

        def turn_away():
            while True:
                listener.accept()[0].close()

        threading.Thread(target=turn_away, daemon=True).start()
        successes = 0
        self.addCleanup(faulthandler.cancel_dump_traceback_later)
        for _ in range(2000):
            faulthandler.dump_traceback_later(20, exit=True)  # No block may hang, or end only by its time-out.
            with contextlib.suppress(shufflefair.Error, OSError):
                with self.client.coflow(timeout=20) as c, c.connect("h1", PORT) as s:
                    s.sendall(bytes(1000))
                successes += 1
        self.assertEqual(successes, 0)

    def test_a_connection_that_was_made_is_not_made_again(self):
        """T255. The reset comes before `connect` has returned."""
        self.serve(read_to_the_end)
        made = []

        def connect_and_break(sock, address, connect=socket.socket.connect):
            connect(sock, address)
            if sock.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8) != bytes(8) and not made:  # Only the tunnel's socket lingers.
                made.append(address)
                raise ConnectionResetError

        with self.assertRaises(ConnectionResetError), self.client.coflow(timeout=20) as c:
            c.accept_broken()
            with mock.patch.object(socket.socket, "connect", connect_and_break):
                c.connect("h1", PORT).close()

    def test_bytes_in_a_sockets_file_are_sent_or_missed(self):
        outcomes = self.serve(read_to_the_end)
        with contextlib.suppress(shufflefair.Error):  # which would be as good
            with self.client.coflow(timeout=10) as c:
                file = c.connect("h1", PORT).makefile("wb")
                file.write(bytes(1000))
            self.assertEqual(outcomes.get(timeout=10), "a clean end after 1000 bytes")

    def test_a_bare_sendall_is_reset_with_advice(self):
        outcomes = self.serve(read_to_the_end)
        with self.assertRaisesRegex(shufflefair.Error, "with c.connect"), self.client.coflow() as c:
            self.reach(c).sendall(b"hello")
        self.assertEqual(outcomes.get(timeout=30), "reset")
        with self.assertRaisesRegex(shufflefair.Error, "with c.connect"), tempfile.TemporaryFile() as file, self.client.coflow() as c:
            file.truncate(5)
            self.reach(c).sendfile(file)
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_what_was_handed_out_ends_cleanly_only_on_the_programs_word(self):
        ways = {
            "another socket": lambda s: closed_but_for_its_file(socket.socket(fileno=s.detach())),
            "around the socket's file": lambda s: io.TextIOWrapper(s.makefile("wb")),
            "around its two-way file": lambda s: io.TextIOWrapper(s.makefile("rwb")),
            "borrowed": lambda s: open(s.fileno(), "w", closefd=False),
            "taken over": lambda s: open(s.detach(), "w"),
            "duplicated": lambda s: os.fdopen(os.dup(s.fileno()), "w"),
        }
        outcomes = self.serve(read_to_the_end)
        for name, way in ways.items():
            with self.subTest(name):
                with self.assertRaisesRegex(shufflefair.Error, "shutdown"), self.client.coflow() as c:
                    left_behind = way(self.reach(c))
                    left_behind.write("hello")
                    c.accept_broken()
                self.assertEqual(outcomes.get(timeout=30), "reset")
                with contextlib.suppress(OSError):
                    left_behind.close()
                with self.client.coflow() as c, self.reach(c) as s, way(s) as file:
                    file.write("hello")
                self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")
                with self.client.coflow() as c:
                    s = self.reach(c)
                    file = way(s)
                    print("hello", end="", file=file, flush=True)
                    s.shutdown(socket.SHUT_WR)
                self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def test_bytes_in_a_buffer_around_the_sockets_file_are_missed(self):
        outcomes = self.serve(read_to_the_end)
        with self.assertRaisesRegex(shufflefair.Error, "shutdown"), self.client.coflow() as c, self.reach(c) as s:
            left_behind = io.BufferedWriter(s.makefile("wb", 0))
            left_behind.write(b"hello")
        self.assertEqual(outcomes.get(timeout=30), "reset")
        with self.client.coflow() as c, self.reach(c) as s, io.BufferedWriter(s.makefile("wb", 0)) as file:
            file.write(b"hello")
        self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def test_a_close_counts_although_a_file_keeps_the_socket_open(self):
        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c, c.connect("h1", PORT) as s:
            self.addCleanup(s.makefile("rb").close)
            select.select([], [s], [])
            s.sendall(b"hello")
        self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def test_a_loops_sendfile_ends_cleanly_only_if_it_has_returned(self):
        async def upload(s, file, by_transport, cancel):
            loop = asyncio.get_running_loop()
            s.setblocking(False)
            target = (await loop.create_connection(asyncio.Protocol, sock=s))[0] if by_transport else s
            sending = asyncio.ensure_future((loop.sendfile if by_transport else loop.sock_sendfile)(target, file))
            await loop.run_in_executor(None, begun.get)
            if cancel:
                sending.cancel()
            await asyncio.wait([sending])
            if by_transport:
                target.write_eof()
            target.close()
            go_on.put(True)

        def pause(connection):
            begun.put(connection.recv(1))
            go_on.get()
            return read_to_the_end(connection)

        begun, go_on = queue.Queue(), queue.Queue()
        outcomes = self.serve(pause)
        for by_transport, cancel in itertools.product((False, True), repeat=2):
            with self.subTest(by_transport=by_transport, cancel=cancel):
                with tempfile.TemporaryFile() as file, self.client.coflow() as c:
                    c.accept_broken()
                    file.truncate(TOO_MUCH if cancel else 6)
                    asyncio.run(upload(c.connect("h1", PORT), file, by_transport, cancel))
                self.assertEqual(outcomes.get(timeout=30), "reset" if cancel else "a clean end after 5 bytes")

    def test_the_shutdown_of_a_socket_that_took_over_counts(self):
        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c:
            for _ in range(2):
                with socket.socket(fileno=c.connect("h1", PORT).detach()) as other:
                    other.sendall(bytes(3_000_000))
                    other.shutdown(socket.SHUT_WR)
        self.assertEqual({outcomes.get(timeout=30) for _ in range(2)}, {"a clean end after 3000000 bytes"})

    def test_a_forked_worker_does_not_hold_the_block_up(self):
        """A pool that starts while a socket is open inherits it. ProcessPoolExecutor starts at its first task."""

        def upload(shuts_down):
            with self.client.coflow(timeout=10) as c, self.reach(c) as s:
                pool = multiprocessing.get_context("fork").Pool(1)
                self.addCleanup(pool.terminate)
                s.sendall(pool.apply(bytes, (5,)))
                if shuts_down:
                    s.shutdown(socket.SHUT_WR)
            return c.state

        outcomes = self.serve(read_to_the_end)
        self.assertEqual((upload(shuts_down=True), outcomes.get(timeout=10)), ("complete", "a clean end after 5 bytes"))
        with self.assertRaisesRegex(shufflefair.Error, "another process.*shutdown"):
            upload(shuts_down=False)
        self.assertEqual(outcomes.get(timeout=10), "reset")

    def test_giving_up_in_the_queue_leaves_no_coflow(self):
        with self.client.coflow("ahead"):
            with self.assertRaises(TimeoutError), self.client.coflow("impatient", timeout=1):
                pass
        with self.client.coflow("next", timeout=10):  # the cluster is idle
            pass

    def test_giving_up_withdraws_a_registration_that_is_still_on_its_way(self):
        no_leader = shufflefair.Error("no_coordinator", "the request is held up")
        real, refusals = self.client._agent.call, [no_leader]

        def call(*args):
            if refusals:
                raise refusals.pop()
            return real(*args)

        with mock.patch.object(self.client._agent, "call", call):
            with self.assertRaises(TimeoutError), self.client.coflow("late", timeout=0):
                pass
        with self.assertRaisesRegex(shufflefair.Error, "cancelled"), self.client.coflow("late"):  # The request arrives.
            pass

    def test_every_other_way_of_failing_resets_too(self):
        def fail():
            time.sleep(0.2)
            raise OSError("the disk has failed")

        def in_finally(s):
            try:
                s.sendall(bytes(50_000))
                fail()
            finally:
                s.close()

        def with_a_shutdown(s):
            try:
                s.sendall(bytes(50_000))
                fail()
            finally:
                s.shutdown(socket.SHUT_RDWR)
                s.close()

        def through_a_file(s):
            with s.makefile("wb") as file:
                s.close()
                file.write(bytes(50_000))
                fail()

        def wrapped(s):
            with socket.socket(fileno=s.detach()) as other:
                other.sendall(bytes(50_000))
                fail()

        def in_asyncio(s):
            async def send():
                _, writer = await asyncio.open_connection(sock=s)
                try:
                    writer.write(bytes(50_000))
                    await writer.drain()
                    fail()
                finally:
                    writer.close()
                    await writer.wait_closed()

            asyncio.run(send())

        def left_to_the_collector(s):
            async def send():
                _, writer = await asyncio.open_connection(sock=s)
                writer.write(bytes(50_000))
                await writer.drain()

            asyncio.run(send())
            gc.collect()
            fail()

        def on_purpose(s):
            s.sendall(bytes(50_000))
            time.sleep(0.2)
            s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            s.close()
            fail()

        outcomes = self.serve(read_to_the_end)
        for way in in_finally, with_a_shutdown, through_a_file, wrapped, in_asyncio, left_to_the_collector, on_purpose:
            with self.subTest(way.__name__):
                with self.assertRaisesRegex(OSError, "disk"), self.client.coflow() as c:
                    try:
                        way(c.connect("h1", PORT))
                    finally:
                        time.sleep(0.3)  # A clean end would reach the server before the coflow is cancelled.
                self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_job_that_is_killed_resets_its_sockets(self):
        outcomes = self.serve(read_to_the_end)
        job = f"""if True:
            import os, signal, socket, time, shufflefair
            with shufflefair.Client().coflow() as c:
                s = socket.socket(fileno=c.connect("h1", {PORT}).detach())
                s.sendall(bytes(50_000))
                time.sleep(0.2)
                os.kill(os.getpid(), signal.SIGKILL)
        """
        subprocess.run([sys.executable, "-B", "-c", job], check=False)
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_socket_that_is_closed_in_good_order_ends_at_once(self):
        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c:
            with c.connect("h1", PORT) as s:
                s.sendall(bytes(3_000_000))
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 3000000 bytes")
            try:
                raise OSError("an earlier try has failed")
            except OSError:
                s = c.connect("h1", PORT)
                s.sendall(bytes(7))
                s.close()
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 7 bytes")

    def test_a_retry_needs_the_jobs_word(self):
        outcomes = self.serve(read_to_the_end)

        def retry(c):
            with contextlib.suppress(ValueError), c.connect("h1", PORT) as s:
                s.sendall(bytes(5))
                time.sleep(0.2)
                raise ValueError
            self.assertEqual(outcomes.get(timeout=30), "reset")
            with c.connect("h1", PORT) as s:
                s.sendall(bytes(10))

        for word, state in (shufflefair.Coflow.accept_broken, "unverified"), (shufflefair.Coflow.confirm_received, "complete"):
            with self.client.coflow() as c:
                retry(c)
                word(c)
            self.assertEqual((outcomes.get(timeout=30), c.state), ("a clean end after 10 bytes", state))
        with self.assertRaisesRegex(shufflefair.Error, "ValueError"), self.client.coflow() as c:
            retry(c)

    def test_a_forked_process_that_exits_leaves_the_block_alone(self):
        outcomes = self.serve(read_to_the_end)
        job = f"""if True:
            import os, sys, shufflefair
            with shufflefair.Client().coflow() as c, c.connect("h1", {PORT}) as s:
                s.sendall(bytes(5))
                if os.fork() == 0:
                    sys.exit()
                os.wait()
                s.sendall(bytes(5))
        """
        subprocess.run([sys.executable, "-B", "-c", job], check=True)
        self.assertEqual(outcomes.get(timeout=30), "a clean end after 10 bytes")

    def test_a_forked_process_cannot_use_the_block(self):  # ZE3
        self.serve(read_to_the_end)
        forking = multiprocessing.get_context("fork")
        answers = forking.Queue()

        def try_to(call):
            try:
                call()
                answers.put("it was let through")
            except shufflefair.Error as error:
                answers.put(str(error))

        with self.client.coflow() as c:
            for call in lambda: c.connect("h1", PORT), c.accept_broken, c.confirm_received:
                child = forking.Process(target=try_to, args=(call,))
                child.start()
                self.assertIn("was called in a forked process", answers.get(timeout=30))
                child.join()

    def test_wrapped_sockets_in_turn_hold_few_files(self):
        self.serve(lambda connection: connection.sendall(connection.recv(1)))
        with self.client.coflow() as c:
            for _ in range(100):
                with c.connect("h1", PORT) as own, socket.socket(fileno=own.detach()) as s, s.makefile("rb") as answer:
                    s.sendall(b"?")
                    self.assertEqual(answer.read(), b"?")
            c.confirm_received()
            self.assertLess(len(os.listdir("/proc/self/fd")), 100)

    def test_answered_writers_of_asyncio_in_turn_use_up_no_files(self):
        async def ask(c, ends):
            for _ in range(100):
                reader, writer = await asyncio.open_connection(sock=c.connect("h1", PORT))
                writer.write(b"?")
                self.assertEqual(await reader.read(), b"?")
                if ends:
                    writer.write_eof()
                writer.close()
                await writer.wait_closed()

        self.serve(lambda connection: connection.sendall(connection.recv(1)))
        resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
        for ends in True, False:
            with self.client.coflow() as c:
                asyncio.run(ask(c, ends))
                c.confirm_received()

    def test_bytes_in_a_wrapped_sockets_file_are_sent_or_missed(self):
        outcomes = self.serve(read_to_the_end)
        with contextlib.suppress(shufflefair.Error):  # which would be as good
            with self.client.coflow() as c:
                file = socket.socket(fileno=c.connect("h1", PORT).detach()).makefile("wb")
                file.write(bytes(1000))
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 1000 bytes")

    def test_text_in_a_wrapped_sockets_two_way_file_is_sent_or_missed(self):
        outcomes = self.serve(read_to_the_end)
        with contextlib.suppress(shufflefair.Error):  # which would be as good
            with self.client.coflow() as c:
                file = socket.socket(fileno=c.connect("h1", PORT).detach()).makefile("rw")
                file.write("hello")
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def serve_tls(self, below_tls=False, after=None):
        """Returns a queue like `serve`, and a client's context. Neither side needs a certificate."""
        server, client = tls_contexts()

        def read(connection):
            try:
                with server.wrap_socket(connection.dup(), server_side=True, suppress_ragged_eofs=False) as secure:
                    if after:
                        after.wait(timeout=30)
                    return read_to_the_end(connection if below_tls else secure)
            except ssl.SSLError:
                return "reset"

        return self.serve(read), client

    def test_uploads_through_tls_arrive_whole_and_hold_few_files(self):
        outcomes, context = self.serve_tls(below_tls=True)
        with self.client.coflow() as c:
            for _ in range(60):
                with context.wrap_socket(c.connect("h1", PORT)) as s:
                    s.sendall(bytes(5))
                self.assertRegex(outcomes.get(timeout=30), "a clean end after [1-9]")
            self.assertLess(len(os.listdir("/proc/self/fd")), 60)
        self.assertEqual(c.state, "complete")
        with context.wrap_socket(socket.socket()) as other:
            self.assertIs(type(other), ssl.SSLSocket)

    def test_an_upload_through_asyncios_tls_completes_and_prints_nothing(self):
        async def upload(s):
            _, writer = await asyncio.open_connection(sock=s, ssl=context, server_hostname="h1")
            writer.write(bytes(5))
            writer.close()
            await writer.wait_closed()
            writer.close()

        outcomes, context = self.serve_tls()
        with mock.patch("sys.unraisablehook") as complaint:
            with self.client.coflow() as c:
                asyncio.run(upload(c.connect("h1", PORT)))
                self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")
                c.confirm_received()
            gc.collect()
        self.assertEqual(c.state, "complete")
        complaint.assert_not_called()

    def test_a_failed_job_ends_no_tls_stream(self):
        outcomes, context = self.serve_tls()
        with self.assertRaises(ValueError), self.client.coflow() as c:
            with context.wrap_socket(c.connect("h1", PORT)) as s:
                s.sendall(bytes(5))
                raise ValueError
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_failed_task_of_asyncio_ends_no_tls_stream(self):
        outcomes, context = self.serve_tls()

        async def send(s):
            _, writer = await asyncio.open_connection(sock=s, ssl=context, server_hostname="h1")
            try:
                writer.write(bytes(5))
                raise ValueError
            finally:
                writer.close()
                with contextlib.suppress(OSError):
                    await writer.wait_closed()

        with self.assertRaises(ValueError), self.client.coflow() as c:
            asyncio.run(send(c.connect("h1", PORT)))
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_text_in_any_file_of_a_socket_is_sent(self):
        ways = {
            "its own": lambda s: s.makefile("w"),
            "two-way": lambda s: s.makefile("rw"),
            "of a duplicate": lambda s: closed_but_for_its_file(s.dup()),
        }
        outcomes = self.serve(read_to_the_end)
        for name, way in ways.items():
            with self.subTest(name):
                with self.client.coflow() as c:
                    with c.connect("h1", PORT) as s:
                        file = way(s)
                    with file:
                        file.write("hello")
                self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def test_a_send_through_tls_that_timed_out_ends_in_a_reset(self):
        go_on = threading.Event()
        outcomes, context = self.serve_tls(below_tls=True, after=go_on)
        with self.assertRaises(shufflefair.Error), self.client.coflow() as c:
            s = context.wrap_socket(c.connect("h1", PORT))
            s.settimeout(0.2)
            with self.assertRaises(OSError):
                while True:
                    s.sendall(bytes(1 << 20))
            go_on.set()
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_only_a_job_that_succeeds_ends_its_tls_stream(self):
        """Each way sends `size` bytes, calls `go_on`, and ends the stream whatever that has raised."""
        outcomes, context = self.serve_tls()

        def unwrapping(s, size, go_on):
            secure = context.wrap_socket(s)
            try:
                secure.sendall(bytes(size))
                go_on()
            finally:
                with contextlib.suppress(OSError):  # The server sends no closing message of its own.
                    secure.unwrap()
                secure.close()

        def in_asyncio(s, size, go_on, upgrade=False):
            async def send():
                s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)  # Most of a large write must wait in asyncio.
                if upgrade:
                    _, writer = await asyncio.open_connection(sock=s)
                    await writer.start_tls(context, server_hostname="h1")
                else:
                    _, writer = await asyncio.open_connection(sock=s, ssl=context, server_hostname="h1")
                try:
                    writer.write(bytes(size))
                    go_on()
                finally:
                    writer.close()
                    with contextlib.suppress(OSError):
                        await writer.wait_closed()

            asyncio.run(send())

        def upgraded_in_asyncio(s, size, go_on):
            in_asyncio(s, size, go_on, upgrade=hasattr(asyncio.StreamWriter, "start_tls"))

        def fail():
            raise ValueError

        for way, size in itertools.product((unwrapping, in_asyncio, upgraded_in_asyncio), (5, 2_000_000)):
            with self.subTest(way.__name__, size=size):
                with self.client.coflow() as c:
                    c.accept_broken()
                    way(c.connect("h1", PORT), size, lambda: None)
                self.assertEqual(outcomes.get(timeout=30), f"a clean end after {size} bytes")
                with self.assertRaises(ValueError), self.client.coflow() as c:
                    way(c.connect("h1", PORT), size, fail)
                self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_failed_job_shuts_no_tls_socket_down(self):
        """Most servers take TCP's end for TLS's."""
        outcomes, context = self.serve_tls(below_tls=True)
        with self.assertRaises(ValueError), self.client.coflow() as c:
            with context.wrap_socket(c.connect("h1", PORT)) as s:
                try:
                    s.sendall(bytes(5))
                    raise ValueError
                finally:
                    s.shutdown(socket.SHUT_RDWR)
                    outcome = outcomes.get(timeout=30)
        self.assertEqual(outcome, "reset")

    def test_the_collector_ends_no_tls_stream_of_a_failed_task(self):
        outcomes, context = self.serve_tls()

        async def send(s):
            _, writer = await asyncio.open_connection(sock=s, ssl=context, server_hostname="h1")
            writer.write(bytes(5))
            raise ValueError

        async def send_and_go_on(s):
            with contextlib.suppress(ValueError):
                await send(s)
            gc.collect()
            await asyncio.sleep(0.5)  # A clean end would reach the server before the coflow is cancelled.

        with self.assertRaises(ValueError), self.client.coflow() as c:
            asyncio.run(send_and_go_on(c.connect("h1", PORT)))
            raise ValueError
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_bytes_in_an_asyncio_writer_are_sent_or_missed(self):
        size = 12_000_000  # more than a socket takes at once
        writers = []

        async def send(s, flush):
            _, writer = await asyncio.open_connection(sock=s)
            writers.append(writer)
            writer.write(bytes(size))
            writer.write_eof()
            writer.close()
            if flush:
                await writer.wait_closed()

        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c:
            asyncio.run(send(c.connect("h1", PORT), flush=True))
        self.assertEqual(outcomes.get(timeout=30), f"a clean end after {size} bytes")
        with self.assertRaisesRegex(shufflefair.Error, "cut short"), self.client.coflow() as c:
            s = c.connect("h1", PORT)
            s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
            asyncio.run(send(s, flush=False))
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_send_that_timed_out_ends_in_a_reset(self):
        """The job notes the error and raises it later, so none is in flight when it closes the socket."""
        closed = threading.Event()
        outcomes = self.serve(lambda connection: closed.wait() and read_to_the_end(connection))
        with self.assertRaisesRegex(OSError, "disk"), self.client.coflow() as c:
            with c.connect("h1", PORT) as s, contextlib.suppress(socket.timeout):
                s.settimeout(0.5)
                s.sendall(bytes(200_000_000))
            closed.set()
            outcome = outcomes.get(timeout=30)
            raise OSError("the disk has failed")
        self.assertEqual(outcome, "reset")

    def time_out(self, write):
        """Checks a block whose job goes on after `write` has timed out."""
        go_on = threading.Event()
        outcomes = self.serve(lambda connection: go_on.wait() and read_to_the_end(connection))
        with self.assertRaisesRegex(shufflefair.Error, "cut short|lost bytes"), self.client.coflow() as c:
            s = c.connect("h1", PORT)
            s.settimeout(0.2)
            with self.assertRaises(socket.timeout):
                while True:
                    write(s)
            go_on.set()
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_files_write_that_timed_out_ends_in_a_reset(self):
        files = []

        def write(s):
            files[:] = files or [s.makefile("wb")]
            files[0].write(bytes(1 << 20))

        self.time_out(write)

    def test_a_sendfile_that_timed_out_ends_in_a_reset(self):
        with tempfile.TemporaryFile() as file:
            file.truncate(1 << 20)
            self.time_out(lambda s: (file.seek(0), s.sendfile(file)))

    def test_a_job_may_go_on_from_where_it_timed_out(self):
        go_on = threading.Event()
        outcomes = self.serve(lambda connection: go_on.wait() and read_to_the_end(connection))
        with tempfile.TemporaryFile() as file, self.client.coflow() as c:
            file.truncate(1 << 20)
            s, size = c.connect("h1", PORT), 0
            s.settimeout(0.2)
            with self.assertRaises(socket.timeout):
                while True:
                    size += s.send(bytes(1 << 20))
            with self.assertRaises(socket.timeout):
                while True:
                    file.seek(0)
                    size += s.sendfile(file)
            go_on.set()
            s.settimeout(None)
            s.sendfile(file, file.tell())
            s.close()
        self.assertEqual(outcomes.get(timeout=30), f"a clean end after {size + (1 << 20)} bytes")

    def cut_short(self, job):
        """Checks a block whose job returns although its write has stopped half way. The server reads only afterwards."""
        if not hasattr(self, "outcomes"):
            self.go_on = threading.Semaphore(0)
            self.outcomes = self.serve(lambda connection: self.go_on.acquire() and read_to_the_end(connection))
        with self.assertRaisesRegex(shufflefair.Error, "cut short|lost bytes|handed out"), self.client.coflow() as c:
            try:
                job(c.connect("h1", PORT))
            finally:
                self.go_on.release()
        self.assertEqual(self.outcomes.get(timeout=30), "reset")

    def test_a_write_that_a_signal_interrupts_ends_in_a_reset(self):
        class Alarm(Exception):
            pass

        def interrupt(s, write):
            def ring(*_):
                raise Alarm

            def ring_when_full():
                while select.select([], [s], [], 0)[1]:
                    time.sleep(0.01)
                time.sleep(1)  # The write comes to rest.
                signal.pthread_kill(threading.main_thread().ident, signal.SIGALRM)

            signal.signal(signal.SIGALRM, ring)
            threading.Thread(target=ring_when_full).start()
            with self.assertRaises(Alarm):
                write()

        with tempfile.TemporaryFile() as file:
            file.truncate(TOO_MUCH)
            self.cut_short(lambda s: interrupt(s, lambda: s.sendall(bytes(TOO_MUCH))))
            self.cut_short(lambda s: interrupt(s, lambda: s.makefile("wb").write(bytes(TOO_MUCH))))
            self.cut_short(lambda s: (s.settimeout(60), interrupt(s, lambda: s.sendfile(file))))

    def test_a_duplicate_ends_no_failed_stream(self):
        def time_out(s):
            with s.dup() as copy, self.assertRaises(socket.timeout):
                copy.settimeout(0.2)
                copy.sendall(bytes(TOO_MUCH))

        self.cut_short(time_out)
        self.go_on.release()
        with self.assertRaises(ValueError), self.client.coflow() as c:
            copy = c.connect("h1", PORT).dup()
            try:
                copy.sendall(bytes(100))
                time.sleep(0.3)
                raise ValueError
            finally:
                copy.shutdown(socket.SHUT_WR)
                outcome = self.outcomes.get(timeout=30)
        self.assertEqual(outcome, "reset")

    def test_a_cancelled_write_of_asyncio_ends_in_a_reset(self):
        def cancel(s, name, what):
            async def write():
                with self.assertRaises(asyncio.TimeoutError):
                    await asyncio.wait_for(getattr(asyncio.get_running_loop(), name)(s, what), 0.5)

            s.setblocking(False)
            asyncio.run(write())

        with tempfile.TemporaryFile() as file:
            file.truncate(TOO_MUCH)
            self.cut_short(lambda s: cancel(s, "sock_sendall", bytes(TOO_MUCH)))
            self.cut_short(lambda s: cancel(s, "sock_sendfile", file))

    def test_a_failed_task_ends_no_stream_with_write_eof(self):
        """The writer still holds bytes, so asyncio ends the stream later, in a callback."""

        async def upload(s, fails):
            s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
            _, writer = await asyncio.open_connection(sock=s)
            with contextlib.suppress(ValueError):
                try:
                    writer.write(bytes(2_000_000))
                    await asyncio.get_running_loop().run_in_executor(None, accepted.get)
                    writer.write(bytes(2_000_000))
                    if fails:
                        raise ValueError
                finally:
                    writer.write_eof()
                    go_on.release()
            return await asyncio.get_running_loop().run_in_executor(None, outcomes.get, True, 30)

        accepted, go_on = queue.Queue(), threading.Semaphore(0)
        outcomes = self.serve(lambda connection: accepted.put(None) or go_on.acquire() and read_to_the_end(connection))
        for fails, want in (False, "a clean end after 4000000 bytes"), (True, "reset"):
            with self.client.coflow() as c:
                c.accept_broken()
                outcome = asyncio.run(upload(c.connect("h1", PORT), fails))
            self.assertEqual(outcome, want)

    def test_a_write_that_outlasts_the_block_ends_in_a_reset(self):
        def send(s):
            with contextlib.suppress(OSError):
                s.sendall(bytes(TOO_MUCH))

        def read_slowly(connection):
            connection.recv(1)
            begun.set()
            time.sleep(3)
            return read_to_the_end(connection)

        begun = threading.Event()
        outcomes = self.serve(read_slowly)
        with self.assertRaisesRegex(shufflefair.Error, "cut short"), self.client.coflow() as c:
            threading.Thread(target=send, args=[c.connect("h1", PORT)], daemon=True).start()
            begun.wait()
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_failed_jobs_shutdown_wakes_its_threads(self):
        def wait_in(call, *args):
            with contextlib.suppress(OSError):
                call(*args)

        begun = threading.Event()
        self.serve(lambda connection: (connection.recv(1), begun.set(), time.sleep(300)))
        with self.assertRaises(ValueError), self.client.coflow() as c:
            s = c.connect("h1", PORT)
            threads = [threading.Thread(target=wait_in, args=args, daemon=True) for args in [(s.recv, 1), (s.sendall, bytes(TOO_MUCH))]]
            try:
                for thread in threads:
                    thread.start()
                begun.wait()
                raise ValueError
            finally:
                s.shutdown(socket.SHUT_RDWR)
                for thread in threads:
                    thread.join(20)
                stuck = [thread for thread in threads if thread.is_alive()]
        self.assertEqual(stuck, [])

    def test_a_failed_job_ends_no_stream_through_a_wrapped_duplicate(self):
        def unwrapping(copy):
            secure = context.wrap_socket(copy)
            with contextlib.suppress(ValueError), secure:
                try:
                    secure.sendall(bytes(5))
                    raise ValueError
                finally:
                    with contextlib.suppress(OSError):
                        secure.unwrap()

        def in_asyncio(copy):
            async def send():
                _, writer = await asyncio.open_connection(sock=copy, ssl=context, server_hostname="h1")
                with contextlib.suppress(ValueError):
                    try:
                        writer.write(bytes(5))
                        raise ValueError
                    finally:
                        writer.close()
                        with contextlib.suppress(OSError):
                            await writer.wait_closed()

            asyncio.run(send())

        outcomes, context = self.serve_tls()
        for way in unwrapping, in_asyncio:
            with self.subTest(way.__name__):
                with self.assertRaises(ValueError), self.client.coflow() as c:
                    way(c.connect("h1", PORT).dup())
                    time.sleep(0.3)  # A clean end would reach the server before the coflow is cancelled.
                    raise ValueError
                self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_many_small_writes_in_an_asyncio_writer_are_sent_or_missed(self):
        """From Python 3.12 on, asyncio offers the kernel only so many of them at a time."""
        count = 50_000
        writers = []

        async def send(s, flush):
            _, writer = await asyncio.open_connection(sock=s)
            writers.append(writer)
            writer.writelines([b"x"] * count)
            writer.write_eof()
            writer.close()
            if flush:
                await writer.wait_closed()

        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c:
            asyncio.run(send(c.connect("h1", PORT), flush=True))
        self.assertEqual(outcomes.get(timeout=30), f"a clean end after {count} bytes")
        with contextlib.suppress(shufflefair.Error):  # which would be as good
            with self.client.coflow() as c:
                asyncio.run(send(c.connect("h1", PORT), flush=False))
            self.assertEqual(outcomes.get(timeout=30), f"a clean end after {count} bytes")

    def test_a_sendall_that_refuses_its_argument_cuts_nothing_short(self):
        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c, c.connect("h1", PORT) as s:
            every_other = memoryview(bytes(10))[::2]
            with self.assertRaises(BufferError):
                s.sendall(every_other)
            s.sendall(bytes(every_other))
        self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def test_a_tls_socket_needs_no_name(self):
        outcomes, context = self.serve_tls(below_tls=True)
        with self.client.coflow() as c:
            send = context.wrap_socket(c.connect("h1", PORT)).sendall
            send(b"hello")
            send.__self__.close()
        self.assertRegex(outcomes.get(timeout=30), "a clean end after [1-9]")

    def test_a_files_write_through_tls_that_timed_out_ends_in_a_reset(self):
        go_on = threading.Event()
        outcomes, context = self.serve_tls(below_tls=True, after=go_on)
        with self.assertRaisesRegex(shufflefair.Error, "cut short|lost bytes"), self.client.coflow() as c:
            s = context.wrap_socket(c.connect("h1", PORT))
            s.settimeout(0.2)
            file = s.makefile("wb")
            with self.assertRaises(OSError):
                while True:
                    file.write(bytes(1 << 20))
            go_on.set()
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_copy_of_the_descriptor_ends_only_with_a_shutdown(self):
        outcomes = self.serve(read_to_the_end)
        with self.client.coflow(timeout=5) as c, self.reach(c) as s:
            file = os.fdopen(os.dup(s.fileno()), "w")
            print("hello", end="", file=file, flush=True)
            s.shutdown(socket.SHUT_WR)
            file.close()
        self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")
        with self.assertRaisesRegex(shufflefair.Error, "a copy.*shutdown"), self.client.coflow() as c:
            c.accept_broken()
            with self.reach(c) as s:
                copy = os.dup(s.fileno())
            self.assertEqual(outcomes.get(timeout=30), "reset")
            with self.assertRaises(ConnectionError):
                os.write(copy, bytes(5))

    def test_a_grandchild_ends_no_stream_of_a_failed_job(self):
        outcomes = self.serve(read_to_the_end)
        script = "exec 3<&0; cat <&3 & exec >&-; echo >&2; wait"  # Only the shell's child keeps the socket.
        with self.assertRaises(ValueError), self.client.coflow() as c:
            with c.connect("h1", PORT) as s:
                shell = subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=s, stderr=subprocess.PIPE)
                shell.stderr.readline()
            shell.communicate(bytes(5))
            time.sleep(0.3)
            raise ValueError
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_the_next_connect_ends_no_stream_that_a_child_has_yet_to_write(self):
        listener = listen()
        with self.client.coflow(timeout=30) as c:
            with c.connect("h1", PORT) as s, listener.accept()[0] as server:
                server.shutdown(socket.SHUT_WR)
                s.recv(1)
                child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=s)
                c.connect("h1", PORT).close()
                listener.accept()[0].close()
                child.communicate(bytes(5))
                s.close()
                self.assertEqual(read_to_the_end(server), "a clean end after 5 bytes")
            c.confirm_received()

    def start_a_family(self):
        """Once the child has read a line, it starts a grandchild, which writes one."""
        script = "read x && sh -c 'echo; read x'; true"
        child = subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.addCleanup(child.communicate)
        return child

    def test_a_child_that_is_older_than_a_socket_holds_up_no_end(self):
        outcomes = self.serve(read_to_the_end)
        with self.client.coflow(timeout=30) as c:
            child = self.start_a_family()
            with c.connect("h1", PORT) as s:
                child.stdin.write(b"\n")
                child.stdout.readline()
                s.sendall(bytes(5))
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def test_an_older_child_that_is_sent_a_duplicate_ends_no_stream_of_a_failed_job(self):
        outcomes = self.serve(read_to_the_end)
        ours, theirs = socket.socketpair()
        script = "import socket; s = socket.socket(fileno=0); socket.recv_fds(s, 1, 1); s.send(b'x'); s.recv(1)"
        with subprocess.Popen([sys.executable, "-c", script], stdin=theirs), ours, theirs:
            with self.assertRaises(ValueError), self.client.coflow() as c:
                with c.connect("h1", PORT) as s, s.dup() as copy:
                    socket.send_fds(ours, [b"x"], [copy.fileno()])
                    ours.recv(1)
                raise ValueError
            self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_an_older_child_holds_up_no_end_of_a_socket_that_was_only_polled(self):
        outcomes = self.serve(read_to_the_end)
        self.start_a_family()
        with self.client.coflow(timeout=30) as c:
            with c.connect("h1", PORT) as s:
                select.select([], [s], [])
            try:
                outcomes.get(timeout=3)
            except queue.Empty:
                self.fail("the server is still waiting for the end")

    def test_an_abort_resets_a_stream_whose_server_has_greeted_and_hung_up(self):
        async def send(s):
            reader, writer = await asyncio.open_connection(sock=s)
            await reader.read()
            writer.transport.abort()

        outcomes = self.serve(greet)
        with self.client.coflow(timeout=30) as c:
            asyncio.run(send(c.connect("h1", PORT)))
            c.accept_broken()
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_an_exit_stack_ends_no_stream_after_a_callback_has_failed(self):
        def send(s, fails):
            with contextlib.ExitStack() as stack:
                stack.enter_context(s)
                stack.callback(int, "no number" if fails else "0")
                s.sendall(bytes(5))

        def send_whole(c):
            with c.connect("h1", PORT) as s:
                s.sendall(bytes(5))
                s.close()

        outcomes = self.serve(read_to_the_end)
        self.check_a_try(outcomes, send, "a clean end after 5 bytes")
        with self.client.coflow(timeout=30) as c, contextlib.suppress(ValueError), contextlib.ExitStack() as stack:
            stack.callback(send_whole, c)  # The failure is older than its socket.
            stack.callback(int, "no number")
        self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def test_a_copy_that_is_left_open_holds_up_no_reset(self):
        outcomes = self.serve(read_to_the_end)
        with self.assertRaises(shufflefair.Error), self.client.coflow(timeout=20) as c:
            with c.connect("h1", PORT) as s:
                self.addCleanup(os.close, os.dup(s.fileno()))
                s.sendall(bytes(5))
                s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_socket_whose_descriptor_was_not_copied_ends_at_once(self):
        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c:
            with c.connect("h1", PORT) as s:
                os.write(s.fileno(), bytes(5))
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")

    def test_a_stream_that_others_still_write_is_not_ended_by_a_close(self):
        """Each way hands a socket on, and returns the rest of the upload. The block sees only a duplicate's close."""

        def a_duplicate(s):
            copy = s.dup()
            return lambda: (copy.sendall(bytes(5)), copy.close())

        def a_command(s):
            command = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=s)
            return lambda: command.communicate(bytes(5))

        def a_fork(s):
            forking = multiprocessing.get_context("fork")
            go = forking.Event()
            child = forking.Process(target=lambda: go.wait() and s.sendall(bytes(5)))
            child.start()
            return lambda: (go.set(), child.join())

        def a_pickle(s):
            copy = pickle.loads(reduction.ForkingPickler.dumps(s))  # as for a worker of a pool
            return lambda: (copy.sendall(bytes(5)), copy.close())

        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c:
            with self.reach(c) as s:
                s.sendall(bytes(5))
                go_on = a_duplicate(s)
            go_on()
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 10 bytes")
        for way in a_command, a_fork, a_pickle:
            with self.subTest(way.__name__):
                with self.client.coflow() as c, self.reach(c) as s:
                    s.sendall(bytes(5))
                    way(s)()
                    s.shutdown(socket.SHUT_WR)
                    self.assertEqual(outcomes.get(timeout=30), "a clean end after 10 bytes")
                    if way is a_pickle:  # Nothing shows whether its taker will read.
                        c.confirm_received()
                with self.assertRaisesRegex(shufflefair.Error, "another process.*shutdown"), self.client.coflow() as c:
                    c.accept_broken()
                    with self.reach(c) as s:
                        s.sendall(bytes(5))
                        go_on = way(s)
                    self.assertEqual(outcomes.get(timeout=30), "reset")
                    with contextlib.suppress(OSError):
                        go_on()

    def test_a_try_that_fails_is_reset_although_the_job_goes_on(self):
        def in_a_file(s, fails):
            with s.makefile("wb") as file:
                file.write(bytes(5))
                if fails:
                    raise ValueError
            s.close()

        def in_asyncio(end, size=5):
            async def send(s, fails):
                _, writer = await asyncio.open_connection(sock=s)
                try:
                    writer.write(bytes(size if fails else 5))
                    if fails:
                        raise ValueError
                finally:
                    end(writer) if fails else (writer.write_eof(), writer.close())
                    await writer.wait_closed()

            return lambda s, fails: asyncio.run(send(s, fails))

        def abort_later(writer):
            asyncio.get_running_loop().call_soon(writer.transport.abort)

        close = asyncio.StreamWriter.close
        outcomes = self.serve(read_to_the_end)
        for send in in_a_file, in_asyncio(close), in_asyncio(close, size=0), in_asyncio(abort_later):
            self.check_a_try(outcomes, send, "a clean end after 5 bytes")

    def test_a_try_through_tls_that_fails_is_reset_although_the_job_goes_on(self):
        outcomes, context = self.serve_tls(below_tls=True)

        def in_its_with(s, fails):
            with context.wrap_socket(s):
                if fails:
                    raise ValueError

        def in_a_file(s, fails):
            s = context.wrap_socket(s)
            with s.makefile("wb"):
                if fails:
                    raise ValueError
            s.close()

        for send in in_its_with, in_a_file:
            self.check_a_try(outcomes, send, "a clean end after 0 bytes")

    def test_a_try_that_fails_in_a_file_of_the_bare_descriptor_is_reset(self):
        def send(s, fails):
            with open(s.detach(), "wb") as file:
                file.write(bytes(5))
                if fails:
                    raise ValueError

        def within_its_with(s, fails):
            with s:
                send(s, fails)

        outcomes = self.serve(read_to_the_end)
        with self.assertRaisesRegex(shufflefair.Error, "handed out"), self.client.coflow() as c:
            c.accept_broken()
            with contextlib.suppress(ValueError):
                send(c.connect("h1", PORT), fails=True)
        self.assertEqual(outcomes.get(timeout=30), "reset")
        self.check_a_try(outcomes, within_its_with, "a clean end after 5 bytes")

    def check_a_try(self, outcomes, send, whole):
        """A try that fails must be reset, though its block succeeds. The same try without the failure must end cleanly."""
        for fails, want in (True, "reset"), (False, whole):
            with self.subTest(send.__name__, fails=fails):
                with self.client.coflow(timeout=30) as c:
                    with contextlib.suppress(ValueError):
                        send(c.connect("h1", PORT), fails)
                    if fails:
                        c.accept_broken()
                self.assertEqual(outcomes.get(timeout=30), want)

    def test_a_file_that_is_dropped_ends_no_stream_of_a_failed_job(self):
        def opened(c, mode):
            with self.reach(c) as s:
                return io.TextIOWrapper(s.makefile(*mode)) if isinstance(mode, tuple) else s.makefile(mode)

        def write_and_drop(file, data):
            file.write(data)
            file.flush()  # Python itself loses what a two-way file holds when it is dropped.

        outcomes = self.serve(read_to_the_end)
        for mode in "wb", "rwb", "w", ("wb",), ("wb", 0), ("rwb",):  # A tuple is for a file within one of text.
            data = bytes(5) if mode in ("wb", "rwb") else "hello"
            with self.subTest(mode):
                with self.assertRaises(ValueError), self.client.coflow() as c:
                    write_and_drop(opened(c, mode), data)
                    time.sleep(0.3)  # A clean end would reach the server before the coflow is cancelled.
                    raise ValueError
                self.assertEqual(outcomes.get(timeout=30), "reset")
                with self.assertRaisesRegex(shufflefair.Error, "left open"), self.client.coflow() as c:
                    write_and_drop(opened(c, mode), data)
                self.assertEqual(outcomes.get(timeout=30), "reset")
                if isinstance(mode, tuple):  # Its finalizer closes the inner file just as the program would.
                    with self.assertRaisesRegex(shufflefair.Error, "after its files"), self.client.coflow() as c, opened(c, mode) as file:
                        file.write(data)
                    self.assertEqual(outcomes.get(timeout=30), "reset")
                    with self.client.coflow() as c, self.reach(c) as s, io.TextIOWrapper(s.makefile(*mode)) as file:
                        file.write(data)
                else:
                    with self.client.coflow() as c, opened(c, mode) as file:
                        file.write(data)
                self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")


if __name__ == "__main__":
    unittest.main()
