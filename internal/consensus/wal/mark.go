package wal

import (
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// Damage to the last frames looks like a torn write, unless something else says that they were once whole. The mark does:
// it is a file with the number of the last frame that was synced. It is written after that sync, so it is never ahead of the
// log. It is synced before any entry of the frame is acknowledged, except as slowSync says.
//
//	CRC32C of the number (4) | frame number (8)
const (
	markName  = "synced"
	markBytes = 12
)

type mark struct {
	path   string
	file   *os.File // nil until the first write
	number uint64
}

// readMark gives the number zero if there is no readable mark.
func readMark(dir string) *mark {
	m := &mark{path: filepath.Join(dir, markName)}
	text, err := os.ReadFile(m.path)
	if err == nil && len(text) == markBytes && order.Uint32(text) == crc32.Checksum(text[4:], castagnoli) {
		m.number = order.Uint64(text[4:])
	}
	return m
}

// set may be repeated after an error.
func (m *mark) set(number uint64, sync bool) error {
	if m.file == nil {
		file, err := os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		durable.GiveToDirectorysOwner(file)
		if err := durable.SyncDir(filepath.Dir(m.path)); err != nil {
			return errors.Join(err, file.Close())
		}
		m.file = file
	}
	var text [markBytes]byte
	order.PutUint64(text[4:], number)
	order.PutUint32(text[:], crc32.Checksum(text[4:], castagnoli))
	if _, err := m.file.WriteAt(text[:], 0); err != nil {
		return err
	}
	if sync || number < m.number { // If the log had lost its end, the old mark must not come back.
		if err := durable.SyncData(m.file); err != nil {
			return err
		}
	}
	m.number = number
	return nil
}

func (m *mark) close() { _ = m.file.Close() }
