package tunnel_test

import (
	"io"
	"net"
	"strings"
	"testing"
)

func TestAWriterThatWasGivenUpAfterAGreetingIsReset(t *testing.T) {
	demandResetAfterAGreeting(t, "open('/no/such/file')")
}

func TestAWriterThatIsOnlyClosedAfterAGreetingIsReset(t *testing.T) {
	demandResetAfterAGreeting(t, "writer.close(); await writer.wait_closed(); c.connect('h1', 8080); await asyncio.sleep(10); 1 / 0")
}

func demandResetAfterAGreeting(t *testing.T, ending string) {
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
        ` + ending + `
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

// Such a block would give the receivers' word after any server's end.
func TestABlockOfTheLastReleaseIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	out, err := newTestbed(t).runBlocks(`
import shufflefair
shufflefair._agent.PROTOCOLS = "12-13"
with shufflefair.Client().coflow() as c:
    c.connect("h1", 8080)
`)
	if err == nil || !strings.Contains(string(out), "upgrade the shufflefair package") {
		t.Errorf("the job gave %v: %s", err, out)
	}
}
