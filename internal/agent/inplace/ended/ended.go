// Package ended has the kernel keep the paths of the cgroups that have lately been removed. A socket knows its cgroup only by a
// number, and a job's cgroup can be gone before an agent has looked for it. The program is pinned, and so also runs while no agent does.
package ended

//go:generate sh -c "go tool bpf2go -target bpfel -output-stem programs bpf ended.bpf.c -- -mcpu=v3 -Wall -Werror -I/usr/include/$(uname -m)-linux-gnu"

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// Cgroups is the kernel's table.
type Cgroups struct{ paths *ebpf.Map }

// Follow takes over the table that is pinned in a directory, or starts one there.
func Follow(pins string) (*Cgroups, error) {
	table, program := filepath.Join(pins, "ended_cgroups"), filepath.Join(pins, "ended_cgroups_link")
	if _, err := os.Stat(program); err == nil {
		paths, err := ebpf.LoadPinnedMap(table, nil)
		if err != nil {
			return nil, err
		}
		return &Cgroups{paths}, nil
	}
	var loaded bpfObjects
	if err := loadBpfObjects(&loaded, nil); err != nil {
		return nil, err
	}
	defer loaded.OnRmdir.Close()
	attached, err := link.AttachTracing(link.TracingOptions{Program: loaded.OnRmdir})
	if err == nil {
		defer attached.Close()
		_ = os.Remove(table) // A kill may have come between the two pins.
		if err = loaded.EndedCgroups.Pin(table); err == nil {
			err = attached.Pin(program)
		}
	}
	if err != nil {
		loaded.EndedCgroups.Close()
		return nil, err
	}
	return &Cgroups{loaded.EndedCgroups}, nil
}

// Paths returns them by the cgroups' numbers. Each starts at the root of the machine's cgroups.
func (c *Cgroups) Paths() (map[uint64]string, error) {
	const batch = 256
	all, numbers, paths := map[uint64]string{}, make([]uint64, batch), make([]bpfCgroupPath, batch)
	for cursor := new(ebpf.MapBatchCursor); ; {
		n, err := c.paths.BatchLookup(cursor, numbers, paths, nil)
		for i := range n {
			all[numbers[i]] = unix.ByteSliceToString(paths[i].Text[:])
		}
		if errors.Is(err, ebpf.ErrKeyNotExist) {
			return all, nil
		} else if err != nil {
			return all, err
		}
	}
}

// Close leaves the program at work. The table may be nil.
func (c *Cgroups) Close() {
	if c != nil {
		c.paths.Close()
	}
}
