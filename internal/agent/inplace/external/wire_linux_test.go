package external_test

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
)

// capture keeps the headers of the IPv4 packets that reach the store's host, until the function that it returns is called.
func (b *testbed) capture() (end func() [][]byte) {
	var fd int
	b.check(b.network.On(storeHost, func() (err error) {
		const ipv4InNetworkOrder = 0x0008
		if fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 256<<20)
		return unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: ipv4InNetworkOrder, Ifindex: must(net.InterfaceByName(netns.Interface)).Index})
	}))
	socket := os.NewFile(uintptr(fd), "capture")
	var packets [][]byte
	var reading sync.WaitGroup
	reading.Go(func() {
		for {
			packet := make([]byte, 128)
			n, err := socket.Read(packet)
			if err != nil {
				return
			}
			packets = append(packets, packet[:n])
		}
	})
	return func() [][]byte {
		socket.Close()
		reading.Wait()
		return packets
	}
}

// An offer is what a client has told the store of one connection.
type offer struct {
	scale uint8
	edges map[uint32]uint32 // the furthest so far, by the acknowledgement that came with it
	ack   uint32            // the newest
}

// readOptions returns the window's scale, and what is unusual about a segment's options.
func readOptions(options []byte) (scale uint8, err error) {
	const end, nop, mss, windowScale, sackPermitted, sack, timestamps = 0, 1, 2, 3, 4, 5, 8
	hasStamps := false
	for len(options) > 0 && options[0] != end {
		size := 1
		switch options[0] {
		case nop:
		case windowScale:
			scale, size = options[2], 3
		case mss, sackPermitted, sack, timestamps:
			hasStamps, size = hasStamps || options[0] == timestamps, int(options[1])
		default:
			return 0, fmt.Errorf("it has option %d", options[0])
		}
		options = options[size:]
	}
	if !hasStamps { // Some systems drop such a segment.
		return 0, fmt.Errorf("it has no timestamps")
	}
	return scale, nil
}

// expectUsual checks what the store has got from its clients, and returns how many of those packets only widened a window.
func (b *testbed) expectUsual(packets [][]byte) (updates int) {
	const syn, ack, push = 2, 16, 8
	offers, network := map[uint16]*offer{}, binary.BigEndian
	for _, packet := range packets {
		segment := packet[4*(packet[0]&15):]
		if packet[9] != unix.IPPROTO_TCP || network.Uint16(segment[2:]) != storePort {
			continue
		}
		port, flags, acked, units := network.Uint16(segment), segment[13], network.Uint32(segment[8:]), uint32(network.Uint16(segment[14:]))
		scale, err := readOptions(segment[20 : 4*(segment[12]>>4)])
		if err != nil || flags&^(syn|ack|push) != 0 || network.Uint16(segment[18:]) != 0 || packet[8] != 64 {
			b.Fatalf("the store has got %x: %v", packet, err)
		}
		o := offers[port]
		if flags&syn != 0 {
			offers[port] = &offer{scale: scale, edges: map[uint32]uint32{}}
			continue
		}
		// Two cores can reorder segments. One with a newer acknowledgement must still offer all that had been offered before that.
		edge := acked + units<<o.scale
		if earlier, found := o.edges[acked]; found && int32(edge-earlier) > 0 {
			updates++
		} else if !found && len(o.edges) > 0 && int32(acked-o.ack) < 0 {
			continue
		} else if found {
			continue
		} else if len(o.edges) > 0 && int32(o.edges[o.ack]-edge) >= 1<<o.scale {
			b.Errorf("the window of port %d has shrunk by %d bytes", port, o.edges[o.ack]-edge)
		}
		o.edges[acked], o.ack = edge, acked
	}
	return updates
}

func TestTheStoreSeesNothingUnusual(t *testing.T) {
	b := newTestbed(t, setup{})
	end := b.capture()
	b.client(etl).expectHeld(4, 500*coflow.KB, b.capacity)

	updates := b.expectUsual(end())
	if updates == 0 {
		t.Error("no window was widened")
	}
	for name, n := range must(b.network.TCPCounts("InCsumErrors", "TCPZeroWindowDrop", "BeyondWindow")) {
		if n > 0 {
			t.Errorf("TCP counts %s %d times", name, n)
		}
	}
	// An update that another core's segments have overtaken is stale, which is rare. A fault in making them would spoil most.
	for name, n := range must(b.network.TCPCounts("PAWSEstab", "PAWSOldAck", "TCPChallengeACK", "TCPACKSkippedChallenge")) {
		if int(n) > updates/10 {
			t.Errorf("TCP counts %s %d times, in %d updates", name, n, updates)
		}
	}
}
