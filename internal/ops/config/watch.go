package config

import (
	"os"
	"slices"
)

// WatchCoordinators returns a function that gives the node's Current configuration, and says whether its coordinators have
// changed since the last call. It reads the file only if that has changed, so it is cheap to poll.
func (n *Node[Self]) WatchCoordinators() func() (current *Cluster, changed bool) {
	current := n.Cluster
	var read os.FileInfo
	return func() (*Cluster, bool) {
		file, err := os.Stat(n.File)
		if err != nil || read != nil && os.SameFile(file, read) && file.ModTime().Equal(read.ModTime()) && file.Size() == read.Size() {
			return current, false
		}
		former := current
		read, current = file, n.Current()
		return current, !slices.Equal(current.Coordinators, former.Coordinators)
	}
}
