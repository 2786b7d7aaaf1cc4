package sock

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// Dial opens a connection that TCP does not pace. Credit has paced a link's frames already. A kernel that held them
// back again would delay small coflows, and then let the frames out on top of later ones.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{Control: Unpaced}).DialContext(ctx, network, address)
}

// Listen accepts connections like those that Dial opens.
func Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: Unpaced}).Listen(context.Background(), "tcp", address)
}

// DialLocal connects to the Unix socket at path, or to its stand-in; see ListenStandIn.
func DialLocal(path string) (*net.UnixConn, error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path, Net: "unix"})
	if errors.Is(err, syscall.ECONNREFUSED) {
		if standIn := dialStandIn(path); standIn != nil {
			return standIn, nil
		}
	}
	return conn, err
}
