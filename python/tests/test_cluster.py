"""These need a running cluster, which `go test ./internal/agent/tunnel -run Python` starts for them."""

import asyncio
import hashlib
import os
import queue
import socket
import socketserver
import tempfile
import threading
import time
import traceback
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import shufflefair

SERVER_IP = os.environ["TEST_SERVER_IP"]  # h1's
PORT = 8080


class Digest(socketserver.BaseRequestHandler):
    """Reads to the end, and notes the digest. It answers with that if the first byte is a question mark."""

    outcomes = queue.Queue()

    def handle(self):
        try:
            data = self.request.makefile("rb").read()
        except ConnectionResetError:
            self.outcomes.put("reset")
            return
        if data == b"linger":
            time.sleep(2)
        self.outcomes.put(hashlib.sha256(data).digest())
        if data.startswith(b"?"):
            self.request.sendall(hashlib.sha256(data).digest())


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    request_queue_size = 128


class WithServer(unittest.TestCase):
    def setUp(self):
        Digest.outcomes = queue.Queue()
        server = Server((SERVER_IP, PORT), Digest)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.client = shufflefair.Client()

    def test_the_block_ends_only_when_every_byte_has_arrived(self):
        parts = [os.urandom(300_000).replace(b"?", b"!") for _ in range(8)]
        with self.client.coflow("fan-out") as c, ThreadPoolExecutor() as threads:

            def send(i):
                host = "h1" if i % 2 else SERVER_IP
                if i < 4:
                    with c.connect(host, PORT) as s:
                        s.sendall(parts[i])
                else:
                    s = c.connect(host, PORT)
                    self.addCleanup(s.close)
                    s.sendall(parts[i])
                    s.shutdown(socket.SHUT_WR)

            list(threads.map(send, range(len(parts))))
        arrived = {Digest.outcomes.get_nowait() for _ in parts}
        self.assertEqual(arrived, {hashlib.sha256(p).digest() for p in parts})
        self.assertTrue(c.delivered_bytes == 2_400_000 or (c.delivered_is_lower_bound and c.delivered_bytes < 2_400_000))
        while (found := self.client._call_once("/v1/wait", {"id": c.id}))["service_bytes"] < 2_400_000:
            self.assertTrue(found["service_is_lower_bound"])
            time.sleep(0.05)
        self.assertEqual(found["service_bytes"], 2_400_000)
        with self.assertRaisesRegex(shufflefair.Error, "has been left"):
            c.connect("h1", PORT)
        with self.assertRaisesRegex(shufflefair.Error, "new name"), self.client.coflow("fan-out"):
            pass

    def test_a_conversation_in_asyncio(self):
        async def ask(s):
            reader, writer = await asyncio.open_connection(sock=s)
            writer.write(b"?hello")
            writer.write_eof()
            answer = await reader.read()
            writer.close()
            return answer

        with self.client.coflow() as c:
            answer = asyncio.run(ask(c.connect("h1", PORT)))
            self.assertEqual(answer, hashlib.sha256(b"?hello").digest())
            c.confirm_received()

    def test_many_connections_in_turn_hold_few_files(self):
        with self.client.coflow() as c:
            for _ in range(100):
                with c.connect("h1", PORT) as s:
                    s.sendall(b"?")
                    s.shutdown(socket.SHUT_WR)
                    self.assertEqual(s.makefile("rb").read(), hashlib.sha256(b"?").digest())
            c.confirm_received()
            self.assertLess(len(os.listdir("/proc/self/fd")), 60)

    def test_an_exception_resets_the_sockets_and_cancels(self):
        with self.assertRaises(ZeroDivisionError), self.client.coflow("doomed") as c:
            c.connect("h1", PORT).sendall(bytes(20_000_000))
            1 / 0
        self.assertEqual(Digest.outcomes.get(timeout=60), "reset")
        with self.assertRaisesRegex(shufflefair.Error, "cancelled.*ZeroDivisionError"), self.client.coflow("doomed"):
            pass

    def test_a_timeout_bounds_the_wait_at_the_end(self):
        with self.assertRaises(TimeoutError), self.client.coflow(timeout=0.5) as c, c.connect("h1", PORT) as s:
            s.sendall(b"linger")


class WithoutServer(unittest.TestCase):
    def expect(self, code, host="h1", port=PORT, **settings):
        with self.assertRaises(shufflefair.Error) as caught, shufflefair.Client(**settings).coflow() as c:
            c.connect(host, port).close()
        self.assertEqual(caught.exception.code, code, caught.exception)

    def test_errors_are_named(self):
        self.expect("target_failed")
        self.expect("port_not_allowed", port=22)
        self.expect("unknown_host", host="h9")
        self.expect("bad_token", token="guess")
        self.expect("no_agent", agent="127.0.0.1:1")

    def test_a_token_file_is_followed(self):
        with tempfile.TemporaryDirectory() as directory:
            file = Path(directory, "token")
            file.write_text("expired")
            client = shufflefair.Client(token_file=file)
            file.write_text(os.environ["SHUFFLEFAIR_TOKEN"] + "\n")
            with client.coflow() as c:
                pass
        self.assertEqual(c.delivered_bytes, 0)

    def test_a_token_file_gives_its_token_or_a_cause_that_hides_it(self):
        token = os.environ["SHUFFLEFAIR_TOKEN"]

        def refuse(cause, **settings):
            with self.assertRaisesRegex(shufflefair.Error, cause) as caught, shufflefair.Client(**settings).coflow():
                pass
            self.assertNotIn(token, "".join(traceback.format_exception(None, caught.exception, None)))

        with tempfile.TemporaryDirectory() as directory:
            file = Path(directory, "token")
            file.write_bytes(f"{token}\r\n".encode("utf-8-sig"))
            with shufflefair.Client(token_file=file).coflow() as c:
                pass
            self.assertEqual(c.state, "complete")
            for cause, content in {"empty": b"", "several": f"# etl\n{token}\n".encode(), "UTF-8": token.encode("utf-16")}.items():
                file.write_bytes(content)
                refuse(cause, token_file=file)
        refuse("name of a file", token_file=token)
        refuse("several", token=f"{token}\n{token}")


if __name__ == "__main__":
    unittest.main()
