package replica

import (
	"bytes"
	"encoding/gob"
	"errors"
	"net"
	"testing"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// A oneWriteConn keeps its first write, and fails it.
type oneWriteConn struct {
	net.Conn
	written bytes.Buffer
}

func (c *oneWriteConn) Write(b []byte) (int, error) {
	c.written.Write(b)
	return 0, errors.New("that is enough")
}

// C115. A link that encoded a large copy first ran into its own time-out, at each try.
func TestALinkSaysHelloBeforeItEncodesAMessage(t *testing.T) {
	l := &link{cfg: &Config{Cluster: "test", Name: "c0"}, to: Member{Name: "c1"}}
	conn := new(oneWriteConn)
	_ = l.stream(t.Context(), conn, &consensus.Message{Copy: new(consensus.Copy)})
	if err := gob.NewDecoder(&conn.written).Decode(new(hello)); err != nil || conn.written.Len() > 0 {
		t.Errorf("the first write has %d bytes beyond the hello: %v", conn.written.Len(), err)
	}
}
