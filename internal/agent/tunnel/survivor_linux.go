package tunnel

import (
	"bufio"
	"encoding/json"
	"maps"
	"net"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent"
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

// maxMovesFound bounds the distinct tickets that a survivor passes on.
const maxMovesFound = 1 << 14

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
	if err == nil {
		awaitReadable(dying, time.Second)
	} else if err != unix.ESRCH {
		time.Sleep(100 * time.Millisecond) // The kernel is too old to tell.
	}
	found := agent.Findings{AllMoves: true}
	moves := map[string]bool{}
	var mu sync.Mutex
	var reading sync.WaitGroup
	for _, s := range sockets {
		if s.Port != nil {
			if closeIfIdle(s.fd) {
				found.IdlePorts = append(found.IdlePorts, *s.Port)
			}
			continue
		}
		reading.Go(func() {
			all := readMoves(s.fd, func(ticket string) bool {
				mu.Lock()
				defer mu.Unlock()
				if len(moves) < maxMovesFound {
					moves[ticket] = true
				}
				return moves[ticket]
			})
			mu.Lock()
			defer mu.Unlock()
			found.AllMoves = found.AllMoves && all
		})
	}
	reading.Wait()
	found.Moves = slices.Collect(maps.Keys(moves))
	text, _ := json.Marshal(found)                      // Plain data cannot fail to encode.
	_, _ = findings.WriteAt(text, agent.FindingsOffset) // A part does not parse.
}

// collectWatches returns the sockets that were watched when the agent died, and whether every message was understood.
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
			return sockets, true
		case err != nil || flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0 || json.Unmarshal(text[:n], &w) != nil:
			return nil, false
		}
		if messages, _ := unix.ParseSocketControlMessage(rights[:rightsLength]); len(messages) > 0 {
			fds, _ := unix.ParseUnixRights(&messages[0]) // The agent sends nothing else.
			sockets[w.ID] = watched{w, fds[0]}
		} else if old, known := sockets[w.ID]; known {
			unix.Close(old.fd)
			delete(sockets, w.ID)
		}
	}
}

// closeIfIdle closes a port, and reports whether no connection was waiting in it.
func closeIfIdle(listener int) bool {
	defer unix.Close(listener)
	return ignoreSegments(listener) == nil && !awaitReadable(listener, 0)
}

// readMoves passes on the ticket of each move that a pool's owner has sent, and reports whether all were read and taken.
func readMoves(fd int, take func(ticket string) bool) bool {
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
		var o Order
		err := json.Unmarshal(lines.Bytes(), &o)
		if err != nil && first { // It may be the rest of a move that the agent had begun to read.
			return false
		}
		if err == nil && o.Op == OpMove && !take(o.Ticket) {
			return false
		}
	}
	return lines.Err() == nil
}
