package load

import (
	"encoding/binary"
	"io"
)

// Only its receivers know that a coflow of connections is whole. Each host says so to the job's driver once all of its
// own have ended well, and the job waits for every such word before it seals. A word goes from the receiver's host to the
// driver's on a TCP connection that is nobody's coflow, so it meets the same queues as an engine's message would.
// On that connection it is the coflow's index in the workload.

func sayReceived(driver io.Writer, index int) {
	_ = binary.Write(driver, binary.BigEndian, uint32(index)) // It fails only if the drivers have gone.
}

// HearWords takes one executor's words for the drivers on one host, until the connection ends.
func (e *Executors) HearWords(conn io.Reader) {
	for index := new(uint32); binary.Read(conn, binary.BigEndian, index) == nil; {
		e.mu.Lock()
		e.running[*index].words.step()
		e.mu.Unlock()
	}
}
