package inplace_test

import (
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// nextSeqs returns the sequence numbers of the next bytes that an idle connection will send and receive.
func (b *testbed) nextSeqs(conn *net.TCPConn) (send, receive uint32) {
	const receiveQueue, sendQueue = 1, 2
	must(conn.SyscallConn()).Control(func(fd uintptr) {
		endOf := func(queue int) uint32 {
			b.check(unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, queue))
			return uint32(must(unix.GetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_QUEUE_SEQ)))
		}
		b.check(unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
		send, receive = endOf(sendQueue), endOf(receiveQueue)
		b.check(unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP))
	})
	return send, receive
}

// TCP drops an ACK that was damaged on its way. If the agent repeated it with a good checksum, TCP would discard bytes
// that never arrived.
func TestADamagedAckIsNeverRepeated(t *testing.T) {
	t.Parallel()
	const lost, size = 1000, 100 * coflow.KB
	for name, payload := range map[string]int{"bare": 0, "with data": 1001} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			p := b.claim(b.connect(0, 1), b.register())
			send, receive := b.nextSeqs(p.client)
			b.run(1, "nft", "add table netdev cut; add chain netdev cut in { type filter hook ingress device eth0 priority 0; }; add rule netdev cut in tcp dport 8080 drop")
			source := noise()
			must(io.CopyN(p.client, source, lost))
			settle()

			segment := make([]byte, 20+payload) // Its checksum stays 0.
			binary.BigEndian.PutUint16(segment[0:], serverPort)
			binary.BigEndian.PutUint16(segment[2:], uint16(p.client.LocalAddr().(*net.TCPAddr).Port))
			binary.BigEndian.PutUint32(segment[4:], receive)
			binary.BigEndian.PutUint32(segment[8:], send+lost)
			copy(segment[12:], []byte{5 << 4, 0x10, 0x10, 0})
			b.check(b.network.On(1, func() error {
				raw, err := net.Dial("ip4:tcp", b.network.Addr(0).String())
				if err == nil {
					defer raw.Close()
					_, err = raw.Write(segment)
				}
				return err
			}))
			settle()
			go io.CopyN(p.client, source, int64(size-lost))
			settle()
			b.run(1, "nft", "delete table netdev cut")

			var count atomic.Int64
			p.server.SetReadDeadline(time.Now().Add(20 * time.Second))
			if err := verify(io.LimitReader(p.server, int64(size)), &count); err != io.EOF {
				t.Errorf("%d of %d bytes arrived: %v", count.Load(), size, err)
			}
		})
	}
}
