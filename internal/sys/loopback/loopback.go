// Package loopback reserves addresses for a cluster that runs on one machine.
//
// A port that is merely found free can be taken before its node binds it, or while the node is down. So a cluster gets a
// block of loopback addresses to itself, on which every port is its own. The kernel keeps the reservations, as bound
// sockets: they hold between processes, users and checkouts, and end with their process.
package loopback

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"syscall"
)

// Subnets is how many subnets of 256 addresses a block has.
const Subnets = 16

// Size is how many different addresses Addr returns.
const Size = Subnets * PerSubnet

// PerSubnet is how many addresses of each subnet Addr uses.
const PerSubnet = 250

// firstPort is below those that the kernel picks.
const firstPort = 21_000

// A Block is one cluster's until it is closed. Only Linux answers at all of 127/8, so elsewhere a block is a thousand
// ports of 127.0.0.1.
type Block struct {
	io.Closer
	prefix   netip.Prefix
	lastPort atomic.Int32
}

// Reserve returns a block that nobody else in this network namespace holds.
func Reserve() (*Block, error) {
	blocks, claim := 250*256/Subnets, claimAddresses
	if runtime.GOOS != "linux" {
		blocks, claim = 11, claimPorts
	}
	// In a random order, so that the stragglers of a cluster that has just ended seldom reach the next one.
	for _, n := range rand.Perm(blocks) {
		block, err := claim(n)
		if err == nil {
			return block, nil
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			return nil, fmt.Errorf("reserving loopback addresses: %w", err)
		}
	}
	return nil, fmt.Errorf("all %d blocks of loopback addresses are in use: stop another cluster on this machine", blocks)
}

// claimAddresses binds an abstract Unix socket, whose name belongs to the network namespace, as the addresses do.
func claimAddresses(n int) (b *Block, err error) {
	subnet := 2<<8 + n*Subnets // 127.0/16 and 127.1/16 are left to other programs
	b = &Block{prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{127, byte(subnet >> 8), byte(subnet), 0}), 20)}
	b.lastPort.Store(firstPort)
	b.Closer, err = net.Listen("unix", "@shufflefair/loopback/"+b.prefix.String())
	return b, err
}

func claimPorts(n int) (b *Block, err error) {
	b = &Block{prefix: netip.MustParsePrefix("127.0.0.1/32")}
	b.lastPort.Store(int32(firstPort + n*1000))
	b.Closer, err = net.Listen("tcp", b.Next(b.Addr(0)))
	return b, err
}

// Addr returns the nth address of the block, counted from 0. After Size addresses it starts over.
func (b *Block) Addr(n int) netip.Addr {
	if b.prefix.IsSingleIP() {
		return b.prefix.Addr()
	}
	ip := b.prefix.Addr().As4()
	ip[2] += byte(n % Size / PerSubnet)
	ip[3] = byte(1 + n%PerSubnet)
	return netip.AddrFrom4(ip)
}

// Next returns an address with a port that the block has not given out before.
func (b *Block) Next(addr netip.Addr) string {
	return netip.AddrPortFrom(addr, uint16(b.lastPort.Add(1))).String()
}
