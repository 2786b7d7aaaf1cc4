package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// crashFilePrefix has the format's number. A file holds a checksum, and then a line of JSON.
const crashFilePrefix = "shufflefair-member-1-"

// A crashFile holds a run's consensus.CrashRecord in the machine's memory. It is locked while that run lasts.
type crashFile struct{ file *os.File }

// openCrashFile takes the last run's record, which is empty if there is none, and makes a new file for this run's.
func (c *Config) openCrashFile() (*crashFile, *consensus.CrashRecord, error) {
	if !isInMemory(c.MemoryDir) {
		return nil, nil, fmt.Errorf("%s is no tmpfs", c.MemoryDir)
	}
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return nil, nil, err
	}
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", c.Cluster, c.Name, dir))
	path := filepath.Join(c.MemoryDir, fmt.Sprintf("%s%x", crashFilePrefix, name[:12]))
	last := readCrashRecord(path)
	removeExpiredCrashFiles(c.MemoryDir)
	_ = os.Remove(path) // If it stays, the next call says so.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, nil, err
	}
	_ = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) // Without the lock the file may be removed, which is safe.
	return &crashFile{file}, &last, nil
}

// readCrashRecord believes only a file that no other user can have written.
func readCrashRecord(path string) (record consensus.CrashRecord) {
	if info, err := os.Lstat(path); err != nil || !isPrivateFile(info) {
		return record
	}
	text, err := os.ReadFile(path)
	if err != nil || len(text) < crc32.Size {
		return record
	}
	line, _, _ := bytes.Cut(text[crc32.Size:], []byte{'\n'})
	if crc32.ChecksumIEEE(line) != binary.BigEndian.Uint32(text) || json.Unmarshal(line, &record) != nil {
		return consensus.CrashRecord{}
	}
	return record
}

func isPrivateFile(info os.FileInfo) bool {
	return info.Mode() == 0o600 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// removeExpiredCrashFiles tidies up after the members that crashed and never came back.
func removeExpiredCrashFiles(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, crashFilePrefix+"*")) // The pattern is well formed.
	for _, path := range paths {
		if info, err := os.Lstat(path); err != nil || !isPrivateFile(info) || time.Since(info.ModTime()) < 2*consensus.CrashRecordLife {
			continue
		}
		if file, err := os.Open(path); err == nil {
			if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
				_ = os.Remove(path) // Another member may have been quicker.
			}
			file.Close()
		}
	}
}

// replace leaves either the new record or none. The member cannot go on otherwise, since the old one would vouch for an old disk.
func (f *crashFile) replace(record *consensus.CrashRecord) {
	line, _ := json.Marshal(record) // Strings and numbers cannot fail to encode.
	text := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(line)), line...)
	if _, err := f.file.WriteAt(append(text, '\n'), 0); err != nil && f.file.Truncate(0) != nil {
		panic(err)
	}
}

// remove is for a member that has stopped without a crash.
func (f *crashFile) remove() error {
	return errors.Join(os.RemoveAll(f.file.Name()), f.file.Close())
}
