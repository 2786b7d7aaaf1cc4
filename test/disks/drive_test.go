//go:build linux

package disks

import (
	bin "encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const sector = 512

type condition int

const (
	well    condition = iota
	failing           // writes and flushes fail
	hung              // nothing is answered
	off               // everything fails
)

// A drive is a disk in memory with a volatile cache. It is a FUSE file, under a loop device, under a real file system.
type drive struct {
	s          *site
	file, home string
	size       int64

	mu      sync.Mutex
	changed *sync.Cond
	state   condition
	platter map[int64]*[sector]byte
	cache   map[int64]*[sector]byte // written, and not flushed
	reject  func(data []byte) bool  // if set, picks writes that fail
	watch   func(data []byte)       // if set, sees each write, with mu held
	delay   atomic.Int64            // added to each flush
	lost    int                     // sectors that cuts have dropped
}

func (s *site) shell(command ...string) {
	s.Helper()
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		s.Fatalf("%v: %v\n%s", command, err, out)
	}
}

// onDrive moves a node's whole directory to an ext4 of its own, or makes an empty one for another name.
func (s *site) onDrive(name string, size int64) *drive {
	needIsolation(s)
	testenv.Need(s, "mkfs.ext4", "mount", "losetup", "fsfreeze")
	d := &drive{s: s, file: filepath.Join(s.dir, name+".img"), home: s.home(name), size: size,
		platter: map[int64]*[sector]byte{}, cache: map[int64]*[sector]byte{}}
	d.changed = sync.NewCond(&d.mu)
	s.must(os.WriteFile(d.file, nil, 0o600))
	fd, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err == nil {
		err = syscall.Mount("drive", d.file, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=100000,user_id=0,group_id=0", fd))
	}
	if err != nil {
		testenv.Missing(s, fmt.Sprint("this test needs FUSE: ", err))
	}
	go d.serve(fd)
	s.drives[name] = d
	s.shell("mkfs.ext4", "-q", "-F", "-b", "4096", "-E", "nodiscard,lazy_itable_init=0", d.file)
	s.must(os.MkdirAll(d.home, 0o755))
	s.must(os.Rename(d.home, d.home+".was"))
	s.must(os.Mkdir(d.home, 0o755))
	d.mount()
	s.shell("cp", "-a", d.home+".was/.", d.home)
	s.must(os.RemoveAll(d.home + ".was"))
	s.shell("sync", "-f", d.home)
	return d
}

func (d *drive) mount() {
	d.s.shell("mount", "-t", "ext4", "-o", "loop,errors=remount-ro", d.file, d.home)
}

// unmount also waits for the loop device to let go, and with it the kernel's cache.
func (d *drive) unmount() {
	eventually(5*time.Second, func() bool { return exec.Command("umount", d.home).Run() == nil })
	eventually(5*time.Second, func() bool { out, _ := exec.Command("losetup", "-j", d.file).Output(); return len(out) == 0 })
}

func (d *drive) remove() {
	d.unmount()
	_ = syscall.Unmount(d.file, syscall.MNT_DETACH)
}

func (d *drive) with(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
	d.changed.Broadcast()
}

func (d *drive) set(c condition) { d.with(func() { d.state = c }) }

// powerUp follows set(off). Of the sectors that were not flushed, none or a random part has reached the platter.
func (d *drive) powerUp() {
	d.unmount()
	d.with(func() {
		kept := []float64{0, 0.5, 0.9}[rand.N(3)]
		for at, data := range d.cache {
			if rand.Float64() < kept {
				d.platter[at] = data
			} else {
				d.lost++
			}
		}
		clear(d.cache)
		d.state, d.watch, d.reject = well, nil, nil
	})
	d.mount()
}

// powerCut takes the power from the named machines at once, and returns when their disks are mounted again.
func (s *site) powerCut(names ...string) {
	for _, name := range names {
		s.drives[name].set(off)
	}
	for _, name := range names {
		if s.Node(name).PID() != 0 {
			s.kill(name)
		}
	}
	var up sync.WaitGroup
	for _, name := range names {
		up.Go(s.drives[name].powerUp)
	}
	up.Wait()
}

var le = bin.LittleEndian

func (d *drive) serve(fd int) {
	defer syscall.Close(fd)
	buffer := make([]byte, 1<<20+4096)
	for {
		n, err := syscall.Read(fd, buffer)
		if err == syscall.EINTR || err == syscall.ENOENT {
			continue
		} else if err != nil {
			return
		}
		op := le.Uint32(buffer[4:])
		if op == 2 || op == 36 || op == 42 { // forget and interrupt take no answer
			continue
		}
		body, errno := d.answer(op, buffer[40:n])
		out := le.AppendUint32(le.AppendUint32(nil, uint32(16+len(body))), uint32(-int32(errno)))
		_, _ = syscall.Write(fd, append(append(out, buffer[8:16]...), body...))
	}
}

func (d *drive) answer(op uint32, in []byte) ([]byte, syscall.Errno) {
	const getattr, setattr, open, read, write, statfs, release, fsync, flush, initialise = 3, 4, 14, 15, 16, 17, 18, 20, 25, 26
	switch op {
	case initialise:
		out := make([]byte, 64)
		le.PutUint32(out, 7)
		le.PutUint32(out[4:], 31)
		le.PutUint32(out[12:], 1<<5) // big writes
		le.PutUint32(out[20:], 128<<10)
		return out, 0
	case getattr, setattr:
		out := make([]byte, 104)
		le.PutUint64(out, 1<<20) // valid for long
		le.PutUint64(out[16:], 1)
		le.PutUint64(out[24:], uint64(d.size))
		le.PutUint32(out[76:], syscall.S_IFREG|0o600)
		le.PutUint32(out[80:], 1)
		return out, 0
	case open:
		out := make([]byte, 16)
		le.PutUint32(out[8:], 1) // no cache
		return out, 0
	case statfs:
		return make([]byte, 80), 0
	case release, flush:
		return nil, 0
	case read, write, fsync:
	default:
		return nil, syscall.ENOSYS
	}
	if op == fsync {
		time.Sleep(rand.N(time.Millisecond) + time.Duration(d.delay.Load()))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.state == hung {
		d.changed.Wait()
	}
	if d.state == off || d.state == failing && op != read {
		return nil, syscall.EIO
	}
	if op == fsync {
		for at, data := range d.cache {
			d.platter[at] = data
		}
		d.cache = map[int64]*[sector]byte{}
		return nil, 0
	}
	at, size := int64(le.Uint64(in[8:])), int64(le.Uint32(in[16:]))
	if op == read {
		out := make([]byte, max(0, min(size, d.size-at)))
		for i := int64(0); i < int64(len(out)); {
			i += int64(copy(out[i:], d.sector((at + i) / sector)[(at+i)%sector:]))
		}
		return out, 0
	}
	data := in[40:]
	if d.reject != nil && d.reject(data) {
		return nil, syscall.EIO
	}
	for i := int64(0); i < size; {
		next := *d.sector((at + i) / sector)
		d.cache[(at+i)/sector] = &next
		i += int64(copy(next[(at+i)%sector:], data[i:]))
	}
	if d.watch != nil {
		d.watch(data)
	}
	return le.AppendUint64(nil, uint64(size)), 0
}

func (d *drive) sector(n int64) *[sector]byte {
	if data := d.cache[n]; data != nil {
		return data
	}
	if data := d.platter[n]; data != nil {
		return data
	}
	return new([sector]byte)
}

// ready returns what a node's /readyz says.
func (s *site) ready(name string) string {
	answer, err := (&http.Client{Timeout: 2 * time.Second}).Get("http://" + s.address(name, metricsPort) + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return strings.TrimSpace(string(text))
}

func (s *site) awaitReady(names ...string) {
	s.Helper()
	for _, name := range names {
		if !eventually(15*time.Second, func() bool { return s.ready(name) == "ready" }) {
			s.Fatalf("%s is not ready: %s\n%s", name, s.ready(name), s.tail(name))
		}
	}
}

func (s *site) tail(name string) string {
	lines := strings.Split(strings.TrimSpace(s.log(name)), "\n")
	return strings.Join(lines[max(0, len(lines)-3):], "\n")
}
