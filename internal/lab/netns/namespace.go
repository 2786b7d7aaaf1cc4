package netns

import (
	"fmt"
	"os"
)

// A Namespace is an empty network namespace, as a container's runtime makes for a pod. It lives until it is closed.
type Namespace struct{ file *os.File }

// NewNamespace needs root.
func NewNamespace() (*Namespace, error) {
	file, err := newNamespace()
	return &Namespace{file}, err
}

// Path names the namespace for other processes.
func (n *Namespace) Path() string { return pathOf(n.file) }

// On calls f in the namespace. The sockets that f opens stay there.
func (n *Namespace) On(f func() error) error { return enter(n.file, f) }

// Close lets the namespace go with its last socket.
func (n *Namespace) Close() error { return n.file.Close() }

// On calls f on a host. The sockets that f opens stay there.
func (n *Network) On(host int, f func() error) error { return enter(n.hosts[host], f) }

func pathOf(file *os.File) string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd()) }
