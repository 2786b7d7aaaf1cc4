package inplace_test

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Every byte that was written is read, so nothing is known to be lost.
func TestAStreamThatItsProgramDidNotEndLeavesTheCoflowUnverified(t *testing.T) {
	forEachFate(t, map[string]func(*testbed, pair){
		"a reset after the last read": func(b *testbed, p pair) {
			b.transfer(p.client, p.server, 100)
			b.transfer(p.server, p.client, 100)
			p.client.SetLinger(0)
			p.client.Close()
		},
		"a read after the reset": func(b *testbed, p pair) {
			must(p.server.Write([]byte("answer")))
			b.eventually("the answer arrives", func() bool { return tcpInfo(p.client).Bytes_received == 6 })
			p.server.SetLinger(0)
			p.server.Close()
			settle()
			must(io.ReadFull(p.client, make([]byte, 6)))
		},
		"a reset before the first byte": func(b *testbed, p pair) {
			p.client.CloseWrite()
			p.server.SetLinger(0)
			p.server.Close()
		},
		"a killed server": func(b *testbed, p pair) {
			p.client.CloseWrite()
			must(p.server.Write([]byte("half")))
			testenv.KillWith(b.T, p.server)
			b.expectToRead(p.client, "half")
			p.client.Close()
		},
		"a killed client": func(b *testbed, p pair) {
			must(p.client.Write([]byte("half")))
			testenv.KillWith(b.T, p.client)
			b.expectToRead(p.server, "half")
			p.server.Close()
		},
	}, func(b *testbed, cf client.Coflow) { b.expectEnd(cf, client.Unverified, "") })
}

func TestABlockFailsIfItsServerIsKilled(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
		k := start()
		conn := k.sendHalf()
		must(io.WriteString(conn, "half an answer"))
		testenv.KillWith(b.T, conn)
		k.expectError("has died")
	})
}

func TestASkippedUrgentByteMakesNoCompleteCoflow(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	for way := range 2 {
		cf := b.register()
		p := b.claim(b.connect(0, 1), cf)
		ends := []*net.TCPConn{p.client, p.server}
		b.check(must(ends[way].SyscallConn()).Control(func(fd uintptr) { b.check(unix.Send(int(fd), []byte("ab!"), unix.MSG_OOB)) }))
		must(ends[way].Write([]byte("cd")))
		b.check(ends[way].Close())
		b.expectToRead(ends[1-way], "abcd")
		p.close()
		b.expectEnd(cf, client.Unverified, "urgent")
	}
}

// T410. The reset is a doubt, which the word covers, and no loss.
func TestAResetAfterAWholeExchangeCompletesItsCoflow(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.transfer(p.client, p.server, 100)
	b.transfer(p.server, p.client, 100)
	p.client.SetLinger(0)
	p.close()
	b.expectNothingLeft()
	b.sealWithWord(cf)
}
