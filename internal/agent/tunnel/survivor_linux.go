package tunnel

import (
	"bufio"
	"bytes"
	"encoding/json"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// Any program that runs an agent with tunnels must also be able to be its survivor, which package agent describes.
func init() {
	if len(os.Args) != 2 || os.Args[0] != agent.SurvivorName {
		return
	}
	// A service manager sends these to all that is left of a service. The survivor is then about to exit anyway.
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	_ = os.WriteFile("/proc/self/comm", []byte("survivor"), 0) // Without it, ps shows "exe".
	agentID, _ := strconv.Atoi(os.Args[1])
	const watches, findings = 3, 4
	survive(agentID, watches, os.NewFile(findings, "findings"))
	syscall.Exit(0)
}

// These bound what the survivor reads of each tenant's pools, so that junk in them harms no other tenant.
const (
	maxMovesFound = 1 << 10 // distinct tickets
	maxBytesRead  = maxSearched
	// readingTime leaves the survivor time to write what it has, before the next agent gives up on it.
	readingTime = agent.SurvivorPatience - time.Second
)

// askingTime bounds the search for the users of handshakes, so that a flood of them cannot cost all the findings.
const askingTime = 200 * time.Millisecond

// A watched is one of the agent's sockets.
type watched struct {
	agent.Watch
	fd int
}

// survive writes no findings if anything goes wrong, and the next agent then assumes the worst.
func survive(agentID, watches int, findings *os.File) {
	dying, err := unix.PidfdOpen(agentID, 0)
	sockets, whole := collectWatches(watches)
	if !whole {
		return
	}
	// The agent's files close one by one. Until all have, a program can still order a move, and write with no error.
	if err == nil && !awaitReadable(dying, agent.SurvivorPatience) {
		return
	} else if err != nil && err != unix.ESRCH {
		time.Sleep(100 * time.Millisecond) // The kernel is too old to tell.
	}
	found := agent.Findings{IdlePorts: closePorts(sockets)}
	pools := map[coflow.Tenant][]watched{} // by the first of each one's tenants
	for _, s := range sockets {
		if len(s.Tenants) > 0 {
			pools[s.Tenants[0]] = append(pools[s.Tenants[0]], s)
		}
	}
	for _, s := range sockets {
		if s.Binding != 0 {
			found.Accounts = appendAccount(found.Accounts, s)
		}
	}
	found.Moves, found.AllMovesOf = readPools(pools)
	text, _ := json.Marshal(found)                      // Plain data cannot fail to encode.
	_, _ = findings.WriteAt(text, agent.FindingsOffset) // A part does not parse.
}

// appendAccount takes the exit's last look at a server's socket, and resets it.
func appendAccount(accounts []agent.ExitAccount, server watched) []agent.ExitAccount {
	file := os.NewFile(uintptr(server.fd), "server")
	conn, err := net.FileConn(file)
	file.Close()
	if err != nil {
		return accounts
	}
	defer conn.Close()
	if conn.RemoteAddr() == nil { // It has been reset.
		return accounts
	}
	if a, seen := newSocket(conn.(*net.TCPConn), TargetFailed, nil).serversAccount(); seen {
		accounts = append(accounts, a.ofExit(server.Binding))
	}
	return accounts
}

// readPools returns the tickets of unread moves, and the tenants of whose pools it has missed none.
func readPools(pools map[coflow.Tenant][]watched) (moves []string, allOf []coflow.Tenant) {
	unread := map[coflow.Tenant]int{} // how many of each tenant's pools
	read := make(chan *moveReader)
	for _, own := range pools {
		for _, pool := range own {
			for _, tenant := range pool.Tenants {
				unread[tenant]++
			}
		}
		go func() {
			r := &moveReader{tickets: map[string]bool{}, bytesLeft: maxBytesRead}
			for _, pool := range own {
				if r.readMoves(pool.fd) {
					r.whole = append(r.whole, pool.Tenants...)
				}
			}
			read <- r
		}()
	}
	timeout := time.After(readingTime)
reading:
	for range pools {
		select {
		case r := <-read:
			moves = slices.AppendSeq(moves, maps.Keys(r.tickets))
			for _, tenant := range r.whole {
				unread[tenant]--
				if unread[tenant] == 0 {
					allOf = append(allOf, tenant)
				}
			}
		case <-timeout:
			break reading
		}
	}
	return moves, allOf
}

// collectWatches returns the sockets that were watched when the agent died, and whether it has missed no pool and no message.
func collectWatches(from int) (sockets map[uint64]watched, whole bool) {
	sockets = map[uint64]watched{}
	text, rights := make([]byte, maxRequest), make([]byte, unix.CmsgSpace(4))
	if unix.SetNonblock(from, false) != nil {
		return nil, false
	}
	for {
		n, rightsLength, flags, _, err := unix.Recvmsg(from, text, rights, 0)
		var w agent.Watch
		switch {
		case err == unix.EINTR:
			continue
		case err == nil && n == 0:
			return sockets, whole
		case err != nil || flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0 || json.Unmarshal(text[:n], &w) != nil:
			return nil, false
		}
		whole = whole || w.ID == 0
		if old, known := sockets[w.ID]; known {
			unix.Close(old.fd)
			delete(sockets, w.ID)
		}
		if messages, _ := unix.ParseSocketControlMessage(rights[:rightsLength]); len(messages) > 0 {
			fds, _ := unix.ParseUnixRights(&messages[0]) // The agent sends nothing else.
			sockets[w.ID] = watched{w, fds[0]}
		}
	}
}

// closePorts returns those in which no connection was waiting, and none of the owner's was in its handshake.
func closePorts(sockets map[uint64]watched) (idle []host.SavedTally) {
	var deaf []watched
	for _, s := range sockets {
		if s.Port != nil {
			defer unix.Close(s.fd)
			if ignoreSegments(s.fd) == nil {
				deaf = append(deaf, s)
			}
		}
	}
	if len(deaf) == 0 {
		return nil
	}
	callers, err := handshakesAt(addressOf(deaf[0].fd).Addr()) // An agent's ports all have one address.
	if err != nil && err != errHidden {
		return nil
	}
	began := time.Now()
	for _, s := range deaf {
		port := addressOf(s.fd)
		inUse := slices.ContainsFunc(callers[port.Port()], func(from netip.AddrPort) bool {
			return time.Since(began) > askingTime || mayBeOwners(from, port, s.Owner)
		})
		if !inUse && !awaitReadable(s.fd, 0) {
			idle = append(idle, *s.Port)
		}
	}
	return idle
}

func addressOf(fd int) netip.AddrPort {
	switch name, _ := unix.Getsockname(fd); name := name.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(name.Addr), uint16(name.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(name.Addr), uint16(name.Port))
	}
	return netip.AddrPort{}
}

// A moveReader reads one tenant's pools.
type moveReader struct {
	tickets   map[string]bool
	bytesLeft int
	whole     []coflow.Tenant // the tenants of each pool that it has read to the end
}

// readMoves notes the ticket of each move that a pool's owner has sent, and reports whether it has missed none.
func (r *moveReader) readMoves(fd int) bool {
	file := os.NewFile(uintptr(fd), "pool")
	conn, err := net.FileConn(file)
	file.Close()
	if err != nil {
		return false
	}
	defer conn.Close()
	orders := newOrderReader(conn.(*net.TCPConn), func() {})
	orders.stop()
	lines := bufio.NewScanner(orders)
	lines.Buffer(nil, maxRequest)
	for first := true; lines.Scan(); first = false {
		r.bytesLeft -= len(lines.Bytes()) + 1
		if r.bytesLeft < 0 || len(r.tickets) >= maxMovesFound {
			return false
		} else if !first && len(lines.Bytes()) < shortestMove {
			continue
		}
		var o Order
		err := json.NewDecoder(bytes.NewReader(lines.Bytes())).Decode(&o) // Like the agent, it ignores what follows an order.
		if err != nil && first {                                          // It may be the rest of a move that the agent had begun to read.
			return false
		}
		if err == nil && o.Op == OpMove && len(o.Ticket) <= trust.MaxTicket {
			r.tickets[o.Ticket] = true
		}
	}
	return lines.Err() == nil
}
