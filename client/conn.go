package client

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Conn is a connection that a Scope has made. It differs from other TCP connections in how it ends.
//
// Its server is shown a clean end only when the job has said that it has sent everything: by calling CloseWrite, or by
// returning nil. Close does not say that, since a job also closes its connections when it fails. If the job fails or its
// process dies first, the server gets a reset. So call CloseWrite if the job goes on to wait for what the server does at
// the end of the stream, or makes thousands of connections.
type Conn struct {
	*net.TCPConn
	scope *Scope
	// library says that a protocol library has it, which marks the ends of its own messages and never calls CloseWrite.
	library bool

	heard     atomic.Bool // the job has read something
	answered  atomic.Bool // and has written nothing since
	whole     atomic.Bool // the job has called CloseWrite
	abortive  atomic.Bool // the job has asked for a reset, with SetLinger(0)
	closeOnce sync.Once
}

// resetOnClose makes the kernel reset a socket. Left alone, it would close those of a process that dies cleanly.
func resetOnClose(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	return errors.Join(closed, err)
}

func closeCleanly(conn *net.TCPConn) error {
	return errors.Join(conn.SetLinger(-1), conn.Close())
}

func (c *Conn) noteRead(n int64) {
	if n > 0 {
		c.heard.Store(true)
		c.answered.Store(true)
	}
}

// Read is as in TCP.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	c.noteRead(int64(n))
	return n, err
}

// WriteTo is as in TCP.
func (c *Conn) WriteTo(w io.Writer) (int64, error) {
	n, err := c.TCPConn.WriteTo(w)
	c.noteRead(n)
	return n, err
}

// Write is as in TCP.
func (c *Conn) Write(p []byte) (int, error) {
	c.answered.Store(false)
	return c.TCPConn.Write(p)
}

// ReadFrom is as in TCP.
func (c *Conn) ReadFrom(r io.Reader) (int64, error) {
	c.answered.Store(false)
	return c.TCPConn.ReadFrom(r)
}

// CloseWrite says that the job has sent everything, and shows the server a clean end at once.
func (c *Conn) CloseWrite() error {
	err := c.TCPConn.CloseWrite()
	if err == nil {
		c.whole.Store(true)
	}
	return err
}

// SetLinger with 0 makes Close reset the connection, which gives it up. Other values take that back.
func (c *Conn) SetLinger(seconds int) error {
	c.abortive.Store(seconds == 0)
	return nil
}

// Close ends the job's use of the connection. Closing it with an answer unread breaks it, as in TCP.
func (c *Conn) Close() error {
	err := net.ErrClosed
	c.closeOnce.Do(func() {
		defer c.scope.forget(c)
		switch {
		case c.abortive.Load():
			err = c.TCPConn.Close()
		case c.whole.Load(), c.library && c.answered.Load():
			err = closeCleanly(c.TCPConn)
		default:
			err = c.withholdEnd()
		}
	})
	return err
}

// withholdEnd closes the job's descriptor, and keeps the socket open with another. On an error the socket is reset.
func (c *Conn) withholdEnd() error {
	file, err := c.File()
	_ = c.TCPConn.Close()
	if err != nil {
		return err
	}
	defer file.Close()
	kept, err := net.FileConn(file)
	if err != nil {
		return err
	}
	c.scope.withheld.Add(1)
	go func() {
		defer c.scope.withheld.Add(-1)
		if c.awaitVerdict(kept) {
			_ = closeCleanly(kept.(*net.TCPConn)) // the agent tells what became of it
		} else {
			_ = kept.Close()
		}
	}()
	return nil
}

// awaitVerdict reports whether a connection that the job has closed may end cleanly.
func (c *Conn) awaitVerdict(kept net.Conn) bool {
	job := c.scope.job
	defer context.AfterFunc(job, func() { _ = kept.SetReadDeadline(time.Unix(1, 0)) })()
	_, err := kept.Read(make([]byte, 1))
	switch {
	case err == io.EOF && (c.answered.Load() || c.library && c.heard.Load()):
		// The server has given its last answer and hung up. TLS writes a closing message after that answer.
		return true
	case err == io.EOF, errors.Is(err, os.ErrDeadlineExceeded):
		<-job.Done()
		return context.Cause(job) == errSucceeded
	}
	return false // It is broken, or an answer has come that nobody will read.
}

// A libraryConn hides the methods of a Conn through which package net could write without Write.
type libraryConn struct{ net.Conn }

func (c libraryConn) CloseWrite() error { return c.Conn.(*Conn).CloseWrite() }
