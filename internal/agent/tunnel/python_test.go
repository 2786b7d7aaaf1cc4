package tunnel_test

import (
	"io"
	"net"
	"testing"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAWriterThatWasGivenUpAfterAGreetingIsReset(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T210", Symptom: "read a clean end", Parallel: true}) {
		return
	}
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	go b.runBlocks(`
import asyncio, contextlib, shufflefair
async def upload():
    with shufflefair.Client().coflow() as c, contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection(sock=c.connect("h1", 8080))
        writer.write(b"half")
        await reader.read()
        writer.write(open("/no/such/file", "rb").read())
asyncio.run(upload())
`)
	conn := must(target.Accept()).(*net.TCPConn)
	defer conn.Close()
	must(io.ReadFull(conn, make([]byte, len("half"))))
	must(conn.Write([]byte("hi")))
	b.check(conn.CloseWrite())
	if _, err := io.ReadAll(conn); err == nil {
		t.Error("the server read a clean end after half an upload")
	}
}
