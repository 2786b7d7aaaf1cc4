package config

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
)

// Saved reads the node's file again, and returns what its next start would find.
func (n *Node[Self]) Saved() (*Cluster, error) {
	if n.File == "" {
		return n.Cluster, nil
	}
	c, err := Load(n.File)
	if err != nil {
		return nil, err
	}
	if c.Name != n.Name {
		return nil, fmt.Errorf("%s describes cluster %q, and this node belongs to %q", n.File, c.Name, n.Name)
	}
	n.lastSaved.Store(c)
	return c, nil
}

// Current returns the node's configuration with the coordinators that its file lists, or listed when it last could be used.
func (n *Node[Self]) Current() *Cluster {
	current, _ := n.current()
	return current
}

// current also says why the file cannot be used.
func (n *Node[Self]) current() (*Cluster, error) {
	_, err := n.Saved()
	current := *n.Cluster
	if saved, ok := n.lastSaved.Load().(*Cluster); ok {
		current.Coordinators = saved.Coordinators
	}
	return &current, err
}

// ListsCoordinator reports whether the node's next start would know of a coordinator.
func (n *Node[Self]) ListsCoordinator(name string) (bool, error) {
	c, err := n.Saved()
	return err == nil && slices.ContainsFunc(c.Coordinators, func(c Coordinator) bool { return c.Name == name }), err
}

// WatchCoordinators returns a function that gives the node's Current configuration, and says whether its coordinators have
// changed since the last call. It reads a usable file again only if that has changed, so it is cheap to poll.
func (n *Node[Self]) WatchCoordinators(log *slog.Logger) func() (current *Cluster, changed bool) {
	current := n.Cluster
	var read os.FileInfo
	var unusable error
	return func() (*Cluster, bool) {
		file, err := os.Stat(n.File)
		if err != nil || unusable == nil && read != nil && os.SameFile(file, read) && file.ModTime().Equal(read.ModTime()) && file.Size() == read.Size() {
			return current, false
		}
		former := current
		if current, err = n.current(); err != nil && unusable == nil {
			log.Warn("the configuration cannot be used, so the coordinators stay as they are, and a restart would fail", "error", err)
		}
		read, unusable = file, err
		return current, !slices.Equal(current.Coordinators, former.Coordinators)
	}
}
