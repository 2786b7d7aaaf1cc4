package wal

import (
	"hash/crc32"
	"os"
	"path/filepath"
)

// Damage to the last frames looks like a torn write, unless something else says that they were once whole. The mark does:
// it is a file with the number of the last frame that was synced. It is written after that sync and is not synced itself,
// so a loss of power may leave it behind or unreadable, but never ahead.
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

// set may fail in silence, since the frames are durable without it.
func (m *mark) set(number uint64) {
	if m.file == nil {
		m.file, _ = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	var text [markBytes]byte
	order.PutUint64(text[4:], number)
	order.PutUint32(text[:], crc32.Checksum(text[4:], castagnoli))
	if _, err := m.file.WriteAt(text[:], 0); err != nil {
		return
	}
	if number < m.number { // The log had lost its end, and the old mark must not come back.
		_ = m.file.Sync()
	}
	m.number = number
}

func (m *mark) close() { _ = m.file.Close() }
