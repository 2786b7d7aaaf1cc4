"""A block leaves the program's descriptors alone, ends a stream only on its word, and keeps to its deadlines.

These run as the cases of test_block_endings.py do, whose servers they use.
"""

# How these cases nest their blocks, and which files they leave open, is what they test.
# ruff: noqa: SIM117

import asyncio
import contextlib
import gc
import http.client
import os
import queue
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from unittest import mock

import shufflefair
import test_block_endings as endings
from shufflefair import _agent
from test_block_endings import PORT, TOO_MUCH, greet, read_to_the_end


def echo_once(connection):
    with contextlib.suppress(OSError):
        connection.sendall(connection.recv(100))


def send_and_wait(size):
    def handle(connection):
        with contextlib.suppress(OSError):
            connection.sendall(bytes(size))
            return read_to_the_end(connection)

    return handle


class Rules(unittest.TestCase):
    setUp = endings.Endings.setUp
    serve = endings.Endings.serve
    reach = endings.Endings.reach
    serve_tls = endings.Endings.serve_tls
    check_a_try = endings.Endings.check_a_try
    cut_short = endings.Endings.cut_short

    def test_a_withheld_count_is_none_and_says_why(self):
        call = self.client._call

        def withholding(path, *rest):
            answer = call(path, *rest)
            return {**answer, "service_bytes": -1, "service_in_doubt": "h1 is unheard"} if path == "/v1/wait" else answer

        with mock.patch.object(self.client, "_call", withholding), self.client.coflow() as c:
            pass
        self.assertEqual((c.state, c.delivered_bytes, c.delivered_in_doubt), ("complete", None, "h1 is unheard"))

    def test_a_tls_socket_of_an_ended_block_writes_nowhere_else(self):
        """Q1."""
        _, context = self.serve_tls()
        for fails in True, False:
            with contextlib.suppress(ValueError), self.client.coflow() as c:
                s = context.wrap_socket(c.connect("h1", PORT))
                c.confirm_received()
                if fails:
                    raise ValueError
            with contextlib.ExitStack() as stack:
                files = [stack.enter_context(tempfile.TemporaryFile()) for _ in range(20)]
                with self.assertRaises(OSError):
                    s.sendall(b"row")
                self.assertEqual({os.fstat(file.fileno()).st_size for file in files}, {0})

    def test_a_sendfile_that_outlasts_its_block_writes_nowhere_else(self):
        """`sendfile` asks for the socket's number once, and then for the file's."""
        asked, go_on, errors = threading.Event(), threading.Event(), queue.Queue()

        def send():
            try:
                errors.put(s.sendfile(slow))
            except OSError as error:
                errors.put(error)

        self.serve(read_to_the_end)
        with tempfile.TemporaryFile() as source, contextlib.ExitStack() as stack:
            source.truncate(5)
            slow = mock.Mock(wraps=source, mode="rb", fileno=lambda: asked.set() or go_on.wait() and source.fileno())
            with self.assertRaises(ValueError), self.client.coflow() as c:
                s = c.connect("h1", PORT)
                threading.Thread(target=send).start()
                asked.wait()
                raise ValueError
            files = [stack.enter_context(tempfile.TemporaryFile()) for _ in range(20)]
            go_on.set()
            self.assertIsInstance(errors.get(timeout=30), OSError)
            self.assertEqual({os.fstat(file.fileno()).st_size for file in files}, {0})

    def test_a_loop_works_on_after_blocks_that_left_its_writers_open(self):
        """Q2."""

        async def ask():
            for fails in True, False, False, True, False:
                with contextlib.suppress(ValueError), self.client.coflow() as c:
                    reader, writer = await asyncio.open_connection(sock=c.connect("h1", PORT))
                    if fails:
                        raise ValueError
                    writer.write(b"hello")
                    self.assertEqual(await asyncio.wait_for(reader.read(), 30), b"hello")
                    c.confirm_received()

        self.serve(echo_once)
        asyncio.run(ask())

    def test_sockets_that_failed_blocks_have_dropped_hold_no_files(self):
        self.serve(read_to_the_end)
        gc.disable()
        for _ in range(40):
            with contextlib.suppress(ValueError), self.client.coflow() as c:
                c.connect("h1", PORT)
                raise ValueError
        self.assertLess(len(os.listdir("/proc/self/fd")), 20)

    def test_a_block_takes_no_byte_of_a_childs_download(self):
        """Q6. The child reads only after the next connect, or once the block is being left."""
        listener = endings.listen()
        for inside in True, False:
            with self.client.coflow() as c:
                with c.connect("h1", PORT) as s, listener.accept()[0] as server:
                    s.shutdown(socket.SHUT_WR)
                    server.recv(1)
                    server.sendall(bytes(1000))
                    select.select([s], [], [])
                    with open(s.detach(), "rb") as download:
                        child = subprocess.Popen(["sh", "-c", "sleep 1; wc -c"], stdin=download, stdout=subprocess.PIPE)
                c.connect("h1", PORT).close()
                listener.accept()[0].close()
                if inside:
                    child.wait()
                c.confirm_received()
            self.assertEqual(int(child.communicate()[0]), 1000)

    def test_an_answer_that_nobody_reads_fails_the_block(self):
        def closed(s):
            s.close()

        def shut_down(s):
            s.shutdown(socket.SHUT_WR)

        def duplicated(s):
            s.dup().close()
            s.close()

        sizes = queue.Queue()
        self.serve(lambda connection: send_and_wait(sizes.get())(connection))
        for end in closed, shut_down, duplicated:
            for size in 2, 20_000_000:
                sizes.put(size)
                with self.subTest(end.__name__, size=size), self.assertRaisesRegex(shufflefair.Error, "unread"):
                    with self.client.coflow(timeout=30) as c:
                        s = c.connect("h1", PORT)
                        s.recv(1, socket.MSG_PEEK)
                        end(s)

    def test_a_closed_socket_holds_up_no_server_that_goes_on_writing(self):
        listener = endings.listen()
        with self.assertRaises(shufflefair.Error), self.client.coflow() as c:
            c.connect("h1", PORT).close()
            with listener.accept()[0] as server, self.assertRaises(ConnectionError):
                server.settimeout(30)
                server.sendall(bytes(TOO_MUCH))

    def test_a_closed_upload_is_no_orphan_until_it_has_been_read(self):
        """The kernel gives an orphan up after some minutes of a shut window."""
        listener = endings.listen()
        with self.client.coflow() as c:
            with c.connect("h1", PORT) as s:
                inode = os.fstat(socket.socket.fileno(s)).st_ino
                s.sendall(bytes(5))
            with open("/proc/self/net/tcp") as table:
                self.assertIn(str(inode), [line.split()[9] for line in table])
            with listener.accept()[0] as server:
                self.assertEqual(read_to_the_end(server), "a clean end after 5 bytes")

    def test_a_shutdown_after_a_write_that_was_cut_short_is_a_reset(self):
        """Q7."""

        def cancelled(s):
            async def write():
                with self.assertRaises(asyncio.TimeoutError):
                    await asyncio.wait_for(asyncio.get_running_loop().sock_sendall(s, bytes(TOO_MUCH)), 0.5)

            s.setblocking(False)
            asyncio.run(write())
            s.shutdown(socket.SHUT_WR)

        def timed_out(s):
            s.settimeout(0.2)
            with self.assertRaises(socket.timeout):
                while True:
                    s.send(bytes(1 << 20))
            s.shutdown(socket.SHUT_WR)

        self.cut_short(cancelled)
        self.cut_short(timed_out)

    def test_a_greeting_ends_no_socket_that_was_given_up(self):
        """T210. The server has hung up, but reads on."""
        outcomes = self.serve(lambda connection: connection.recv(1) and greet(connection))
        for reads_the_greeting, writes_on in (False, False), (True, False), (True, True):
            with self.assertRaisesRegex(shufflefair.Error, "left open"), self.client.coflow() as c:
                s = c.connect("h1", PORT)
                s.sendall(b"?")
                if reads_the_greeting:
                    read_to_the_end(s)
                if writes_on:
                    s.sendall(b"half")
                time.sleep(0.3)
            self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_block_that_must_fail_ends_no_stream_that_is_open(self):
        listener = endings.listen()

        def left_open(s, server):
            pass

        def refused(s, server):
            server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            server.close()
            self.assertEqual(read_to_the_end(s), "reset")
            s.close()

        for fail in left_open, refused:
            outcomes = queue.Queue()
            with self.assertRaises(shufflefair.Error), self.client.coflow() as c:
                other, first = c.connect("h1", PORT), listener.accept()[0]
                other.sendall(b"half")
                threading.Thread(target=lambda to, of: to.put(read_to_the_end(of)), args=(outcomes, first)).start()
                s, second = c.connect("h1", PORT), listener.accept()[0]
                fail(s, second)
                cancel = c._cancel
                c._cancel = lambda *args, cancel=cancel: (time.sleep(0.3), cancel(*args))  # A clean end would arrive first.
            self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_an_exit_stack_shows_a_socket_another_callbacks_failure(self):
        """U1. A bare `close` on the stack is the program's own end, as it is after an exception that has been caught."""

        def in_asyncio(s, fails):
            async def send():
                async with contextlib.AsyncExitStack() as stack:
                    stack.enter_context(s)
                    stack.callback(int, "no number" if fails else "0")
                    s.sendall(bytes(5))

            asyncio.run(send())

        outcomes = self.serve(read_to_the_end)
        self.check_a_try(outcomes, in_asyncio, "a clean end after 5 bytes")
        with self.assertRaises(ValueError), self.client.coflow("closing") as c, contextlib.ExitStack() as stack:
            stack.enter_context(contextlib.closing(c.connect("h1", PORT)))
            stack.callback(int, "no number")
        with self.assertRaisesRegex(shufflefair.Error, "cancelled"), self.client.coflow("closing"):
            pass

    def test_an_older_child_that_is_sent_the_descriptor_is_not_cut_short_cleanly(self):
        """U1."""
        outcomes = self.serve(read_to_the_end)
        script = "import os, socket; s = socket.socket(fileno=0); f = socket.recv_fds(s, 1, 1)[1][0]; s.recv(1); os.write(f, b'half')"
        ours, theirs = socket.socketpair()
        with subprocess.Popen([sys.executable, "-c", script], stdin=theirs, stderr=subprocess.DEVNULL), ours, theirs:
            with self.assertRaisesRegex(shufflefair.Error, "another process"), self.client.coflow() as c:
                with self.reach(c) as s:
                    socket.send_fds(ours, [b"x"], [s.fileno()])
                self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_download_through_tls_takes_no_reset_for_its_end(self):
        """U2."""
        server, client = endings.tls_contexts()
        ways = queue.Queue()

        def send_half(connection):
            with server.wrap_socket(connection, server_side=True) as secure:
                secure.sendall(b"half")
                secure.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", ways.get(), 0))

        self.serve(send_half)
        for resets, want in (True, "reset"), (False, "a clean end after 0 bytes"):
            with self.client.coflow() as c, client.wrap_socket(c.connect("h1", PORT)) as s:
                c.accept_broken()
                s.recv(4)
                ways.put(resets)
                self.assertEqual(read_to_the_end(s), want)

    def test_a_half_closed_tls_socket_tells_an_end_from_a_reset(self):
        """QB2."""
        server, client = endings.tls_contexts()
        ways = queue.Queue()

        def answer(connection):
            with server.wrap_socket(connection, server_side=True) as secure:
                socket.socket.recv(secure, 1)
                secure.sendall(b"part")
                secure.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", ways.get(), 0))

        self.serve(answer)
        for resets, want in (True, "reset"), (False, "a clean end after 0 bytes"):
            with self.client.coflow() as c, c.connect("h1", PORT) as s, client.wrap_socket(s) as secure:
                c.accept_broken()
                s.shutdown(socket.SHUT_WR)
                secure.recv(4)
                ways.put(resets)
                self.assertEqual(read_to_the_end(secure), want)

    def test_a_connect_resets_no_socket_that_is_being_closed(self):
        """QB1. Another thread connects between the descriptor's close and the stream's."""
        outcomes, context = self.serve_tls(below_tls=True)
        with self.client.coflow() as c:
            s = context.wrap_socket(c.connect("h1", PORT))
            select.select([], [s], [])
            note_close = s._note_close
            s._note_close = lambda: (c._forget_finished(), note_close())
            s.close()
        self.assertEqual(outcomes.get(timeout=30), "a clean end after 0 bytes")

    def test_a_cancelled_write_is_seen_after_a_timeout_of_zero(self):
        """QB3."""

        async def write(s):
            s.settimeout(0)
            with self.assertRaises(asyncio.TimeoutError):
                await asyncio.wait_for(asyncio.get_running_loop().sock_sendall(s, bytes(TOO_MUCH)), 0.5)
            s.shutdown(socket.SHUT_WR)

        self.cut_short(lambda s: asyncio.run(write(s)))

    def test_a_worker_that_outlives_its_launcher_is_not_cut_short_cleanly(self):
        """QB5."""
        outcomes = self.serve(read_to_the_end)
        with self.client.coflow() as c:
            with c.connect("h1", PORT) as s:
                subprocess.run(["echo", "four"], stdout=s, check=True)
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 5 bytes")
        with self.assertRaisesRegex(shufflefair.Error, "another process"), self.client.coflow() as c:
            self.accepted.acquire()
            with self.reach(c) as s:
                launcher = subprocess.Popen(["sh", "-c", "exec 3<&0; cat <&3 &"], stdin=subprocess.PIPE, stdout=s, stderr=subprocess.PIPE)
                launcher.wait()
            launcher.communicate(bytes(7))
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_worker_is_not_cut_short_cleanly_though_its_job_ignores_sigchld(self):
        """QC14."""
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        self.test_a_worker_that_outlives_its_launcher_is_not_cut_short_cleanly()

    def test_a_block_that_fails_at_once_leaves_a_reset_or_no_connection(self):
        """Its cancel races the tunnel's dial."""
        outcomes = self.serve(read_to_the_end)
        for _ in range(40):
            with self.assertRaisesRegex(shufflefair.Error, "left open"), self.client.coflow() as c:
                c.connect("h1", PORT).sendall(b"half")
        with self.client.coflow() as c, c.connect("h1", PORT) as s:  # The server takes it only once no earlier one hangs.
            s.sendall(b"whole")
        self.assertLessEqual(set(iter(lambda: outcomes.get(timeout=30), "a clean end after 5 bytes")), {"reset"})

    def test_a_killed_job_leaves_no_clean_end_on_a_writer_that_it_has_only_closed(self):
        """T322."""
        outcomes = self.serve(read_to_the_end)
        job = f"""if True:
            import asyncio, os, signal, shufflefair
            async def upload(c):
                _, writer = await asyncio.open_connection(sock=c.connect("h1", {PORT}))
                writer.write(b"half")
                writer.close()
                await writer.wait_closed()
            with shufflefair.Client().coflow() as c:
                asyncio.run(upload(c))
                os.kill(os.getpid(), signal.SIGKILL)
        """
        subprocess.run([sys.executable, "-B", "-c", job], check=False)
        self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_socket_that_the_agent_has_not_accepted_is_not_given_out(self):
        """Another connection of the same user takes the port, and the job's reaches whoever has that number next."""
        self.serve(read_to_the_end)
        stranger, other = socket.create_server(("127.0.0.1", 0)), socket.socket()

        def connect_astray(sock, address, connect=socket.socket.connect):
            if sock.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8) != bytes(8):  # Only the tunnel's socket lingers.
                connect(other, address)
                address = stranger.getsockname()
            connect(sock, address)

        def no_direct(path, body, *args, usual=self.client._agent.open, **settings):
            return usual(path, {key: value for key, value in body.items() if key != "direct"}, *args, **settings)

        with stranger, other, self.assertRaisesRegex(shufflefair.Error, "taken its port"), self.client.coflow(timeout=20) as c:
            with mock.patch.object(socket.socket, "connect", connect_astray), mock.patch.object(self.client._agent, "open", no_direct):
                c.connect("h1", PORT)

    def test_a_connect_waits_for_no_connection_whose_agent_has_gone(self):
        """Q3. In place, such a connection lives on, and its server has not closed."""
        listener = endings.listen()
        with listener, self.assertRaisesRegex(shufflefair.Error, "lost the agent"), self.client.coflow() as c:
            with c.connect("h1", PORT) as s:
                s.sendall(bytes(5))
            gone, _ = socket.socketpair()
            _.close()
            events = c._connections[0]._events
            events.fileno, events.next = gone.fileno, mock.Mock(side_effect=shufflefair.Error("no_agent", "lost the agent"))
            c.connect("h1", PORT).close()

    def test_a_timeout_ends_each_call_to_an_agent_that_stands_still(self):
        """Q5. A call that ignored its deadline would outlast the test."""
        with socket.create_server(("127.0.0.1", 0)) as silent, mock.patch.object(_agent, "ANSWER_TIMEOUT", 3600):
            paused = mock.patch.object(self.client._agent, "_given", f"127.0.0.1:{silent.getsockname()[1]}")
            with paused, self.assertRaises(TimeoutError), self.client.coflow(timeout=0.2):
                pass
            with contextlib.ExitStack() as stack, self.assertRaises(TimeoutError), self.client.coflow(timeout=10) as c:
                stack.enter_context(paused)
                with self.assertRaises(TimeoutError):
                    c.connect("h1", PORT, timeout=0.2)
            self.assertEqual(c.state, "active")

    def test_an_answer_in_http_excuses_no_exception(self):
        """VD1. A stream with no marks follows the answer to CONNECT."""
        outcomes = self.serve(lambda connection: echo_once(connection) or read_to_the_end(connection))
        for command in "exit 1", "echo half; exit 1":
            with self.assertRaisesRegex(shufflefair.Error, "CalledProcessError"), self.client.coflow() as c:
                with contextlib.suppress(subprocess.CalledProcessError), c.connect("h1", PORT) as s:
                    s.sendall(b"HTTP/1.1 200")
                    s.recv(12, socket.MSG_WAITALL)
                    subprocess.run(["sh", "-c", command], stdout=s, check=True)
            self.assertEqual(outcomes.get(timeout=30), "reset")

    def test_a_full_pool_fails_no_block_and_completes_none(self):
        """QC12. urllib3 closes a spare connection so. A job whose own queue is full makes the same calls."""

        def close_while_full(s):
            try:
                raise queue.Full
            except queue.Full:
                s.close()

        outcomes = self.serve(lambda connection: echo_once(connection) or read_to_the_end(connection))
        with self.client.coflow() as c:
            s = c.connect("h1", PORT)
            s.sendall(b"?")
            s.recv(1)
            close_while_full(s)
        self.assertEqual((c.state, outcomes.get(timeout=30)), ("unverified", "reset"))
        with self.assertRaisesRegex(shufflefair.Error, "Full"), self.client.coflow() as c:
            s = c.connect("h1", PORT)
            s.sendall(b"?")
            close_while_full(s)

    def test_only_the_jobs_word_excuses_a_writer_that_is_left_open(self):
        """T210. The job sees the same of a server that has closed and of one that reads on."""

        async def upload(c):
            reader, writer = await asyncio.open_connection(sock=c.connect("h1", PORT))
            server = listener.accept()[0]
            writer.write(b"?")
            server.sendall(server.recv(1))
            server.shutdown(socket.SHUT_WR)
            await reader.read()
            return writer, server

        async def job():
            with self.assertRaisesRegex(shufflefair.Error, "left open"), self.client.coflow(timeout=30) as c:
                _, server = await upload(c)
            self.assertEqual(read_to_the_end(server), "reset")
            with self.client.coflow() as c:
                _, server = await upload(c)
                c.confirm_received()
            self.assertEqual((c.state, read_to_the_end(server)), ("complete", "reset"))

        listener = endings.listen()
        asyncio.run(job())

    def test_calls_in_turn_through_asyncio_share_a_server_with_one_worker(self):
        """QD5. Each end or reset leaves at once, so the server never waits for the block."""

        async def fetch(c, ends, want):
            for _ in range(3):
                reader, writer = await asyncio.open_connection(sock=c.connect("h1", PORT))
                self.assertEqual(await asyncio.wait_for(reader.readexactly(2), 50), b"hi")
                if ends:
                    writer.write_eof()
                writer.close()
                await writer.wait_closed()
                self.assertEqual(await asyncio.to_thread(outcomes.get, timeout=30), want)

        outcomes = self.serve(greet)
        with self.client.coflow() as c:
            asyncio.run(fetch(c, True, "a clean end after 0 bytes"))
        self.assertEqual(c.state, "unverified")
        with self.assertRaisesRegex(shufflefair.Error, "write_eof"), self.client.coflow() as c:
            asyncio.run(fetch(c, False, "reset"))

    def test_a_writer_that_is_only_closed_is_reset_at_once(self):
        """QF5. `accept_broken` does not cover an upload that the job takes for sent."""

        async def upload(c):
            for size in 1, 50_000_000:
                _, writer = await asyncio.open_connection(sock=self.reach(c))
                writer.write(bytes(size))
                writer.close()
                self.assertEqual(await asyncio.to_thread(outcomes.get, timeout=50), "reset")

        outcomes = self.serve(read_to_the_end)
        with self.assertRaisesRegex(shufflefair.Error, "write_eof"), self.client.coflow() as c:
            c.accept_broken()
            asyncio.run(upload(c))

    def test_only_the_jobs_word_completes_a_block_that_reads_a_servers_end(self):
        """GB1. Each way reads the answer "half", and then its end or not."""

        def by_socket(s, to_the_end):
            s.recv(4, socket.MSG_WAITALL)
            select.select([socket.socket.fileno(s)], [], [])  # The end has come. This hands no descriptor out.
            if to_the_end:
                s.recv(1)

        def by_descriptor(s, to_the_end):
            os.read(s.fileno(), 4)
            answered.put(None)
            select.select([s], [], [])
            if to_the_end:
                os.read(s.fileno(), 1)

        def by_asyncio(read):
            async def fetch(s, to_the_end):
                reader, writer = await asyncio.open_connection(sock=s.dup())
                await reader.readexactly(4)
                while not reader._eof:
                    await asyncio.sleep(0.01)
                if to_the_end:
                    await read(reader)
                writer.write_eof()
                writer.close()
                await writer.wait_closed()

            return lambda s, to_the_end: asyncio.run(fetch(s, to_the_end))

        def answer(connection):
            connection.sendall(b"half")
            if way is by_descriptor:  # A read that takes the last bytes also takes an end that has come with them.
                answered.get()

        def run(word, to_the_end):
            with self.client.coflow(timeout=30) as c, c.connect("h1", PORT) as s:
                way(s, to_the_end)
                word(c)
            return c.state

        answered = queue.Queue()
        self.serve(answer)
        for way in by_socket, by_descriptor, by_asyncio(lambda r: r.read()), by_asyncio(lambda r: r.readline()):
            with self.subTest(way.__name__):
                self.assertEqual(run(bool, to_the_end=False), "unverified")
                self.assertEqual(run(shufflefair.Coflow.confirm_received, to_the_end=False), "complete")
                with self.assertRaisesRegex(shufflefair.Error, "unverified: .*confirm_received"):
                    run(bool, to_the_end=True)
                self.assertEqual(run(shufflefair.Coflow.accept_broken, to_the_end=True), "unverified")
                self.assertEqual(run(shufflefair.Coflow.confirm_received, to_the_end=True), "complete")

    def test_an_end_that_comes_with_the_last_bytes_completes_no_bare_read(self):
        """In place, the read of the header takes the end too. A tunnel sends that only afterwards."""
        self.serve(lambda connection: connection.sendall(b"head"))
        for hands_out_first in True, False:
            with contextlib.suppress(shufflefair.Error), self.client.coflow(timeout=30) as c, c.connect("h1", PORT) as s:
                ended = select.poll()
                ended.register(s if hands_out_first else socket.socket.fileno(s), select.POLLRDHUP)
                ended.poll(1000)
                s.recv(4, socket.MSG_WAITALL)
                self.assertEqual(os.read(s.fileno(), 100), b"")
            self.assertEqual(c.state, "unverified")

    def test_a_childs_download_needs_the_jobs_word(self):
        self.serve(lambda connection: connection.sendall(b"half"))
        with self.assertRaisesRegex(shufflefair.Error, "unverified: .*confirm_received"):
            with self.client.coflow(timeout=30) as c, c.connect("h1", PORT) as s:
                self.assertEqual(subprocess.check_output("cat", stdin=s), b"half")

    def test_the_standard_librarys_http_fails_no_block(self):
        """It closes its socket before it reads the body, if the server means to close."""
        answers = queue.Queue()

        def answer(connection):
            connection.recv(1000)
            connection.sendall(answers.get())

        def fetch():
            with self.client.coflow(timeout=30) as c, contextlib.closing(http.client.HTTPConnection("h1")) as web:
                web.sock = c.connect("h1", PORT)
                web.request("GET", "/")
                self.assertEqual(web.getresponse().read(), b"half")
            return c.state

        self.serve(answer)
        for version in b"1.0", b"1.1":
            answers.put(b"HTTP/%s 200 OK\r\nContent-Length: 4\r\n\r\nhalf" % version)
            self.assertEqual(fetch(), "unverified")
        answers.put(b"HTTP/1.0 200 OK\r\n\r\nhalf")  # Only the server's end marks this one's.
        with self.assertRaisesRegex(shufflefair.Error, "confirm_received"):
            fetch()

    def test_an_answer_may_be_read_in_a_handler_once_its_socket_is_closed(self):
        """QF4. urllib does so with the body of an error."""
        outcomes = self.serve(lambda connection: echo_once(connection) or read_to_the_end(connection))
        with self.client.coflow() as c:
            with c.connect("h1", PORT) as s:
                s.sendall(b"404")
                body = s.makefile("rb")
            try:
                raise ValueError
            except ValueError:
                body.read(3)
                body.close()
            self.assertEqual(outcomes.get(timeout=30), "a clean end after 0 bytes")
        self.assertEqual(c.state, "unverified")


if __name__ == "__main__":
    unittest.main()
