package clamp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/packethook"
)

// The same programs are attached inside each pod's network namespace, with the host's maps. There they meet the socket's
// own packets, whatever routes or wraps them afterwards. The reasons are in journal/decisions/pods.md.

const (
	podPrefix = "pod_" // This starts the names of the pinned links to pods' interfaces.
	// A namespace is made before its interfaces are. So it is looked into at every call at first, and then ever more rarely.
	podYouth        = 2 * time.Second
	longestLookRest = 15 * time.Second

	highestNamedHost = 1<<20 - 1 // See CHECK_BITS in server.h.
)

// A Pod is another network namespace on this host. Its methods may run beside other calls.
type Pod struct {
	Path string // This file names the namespace.

	file     *os.File
	identity os.FileInfo
	cookie   uint64
	foundAt  time.Time
	lookAt   time.Time
	fault    error // The last look failed for this.
	holds    gentleHolds
	latest   atomic.Pointer[podNetwork]
	attached atomic.Bool
	cutOff   atomic.Bool
	gone     chan struct{}

	hasOldGuests bool
}

// A podNetwork is the interfaces by which a pod reaches others, and their addresses.
type podNetwork struct {
	devices   []net.Interface
	addresses []netip.Addr
}

func (p *Pod) network() *podNetwork { return p.latest.Load() }

// IsAttached reports whether the pod has had an address, with the programs on its interface.
func (p *Pod) IsAttached() bool { return p.attached.Load() }

// Gone is closed once the namespace's file has been removed, or the Kernel closed.
func (p *Pod) Gone() <-chan struct{} { return p.gone }

// IsCutOff reports whether the socket's pod has gone, and had no working interface by then. Otherwise a namespace may outlive its file.
func (c *Conn) IsCutOff() bool {
	if c.Pod == nil {
		return c.kernel.pods.cutOffUnseen[c.slot.Namespace]
	}
	return c.Pod.cutOff.Load()
}

func (p *Pod) hasNoLink() bool {
	var all []net.Interface
	err := p.Enter(func() (err error) {
		all, err = net.Interfaces()
		return err
	})
	return err == nil && !slices.ContainsFunc(all, func(d net.Interface) bool { return d.Flags&(net.FlagRunning|net.FlagLoopback) == net.FlagRunning })
}

// IsOutOfSight reports whether the socket's namespace is no longer followed. It passes for Gone, but may live on.
func (c *Conn) IsOutOfSight() bool {
	return c.slot.Namespace != c.kernel.namespace && c.kernel.pods.withCookie(c.slot.Namespace) == nil
}

// Enter calls f in the pod's namespace, or in the host's if p is nil. The sockets that f opens stay there.
func (p *Pod) Enter(f func() error) error {
	if p == nil {
		return f()
	}
	home, _ := ownNamespace() // No pod is found unless this has worked.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := setNamespace(p.file)
	if err != nil {
		return fmt.Errorf("entering %s: %w", p.Path, err)
	}
	defer func() {
		for setNamespace(home) != nil { // Only a lack of memory can cause that, and no other work may run in the pod.
			time.Sleep(time.Millisecond)
		}
	}()
	return f()
}

func (p *Pod) restAt(now time.Time) time.Duration {
	age := max(now.Sub(p.foundAt)-podYouth, 0)
	if !p.IsAttached() || p.fault != nil {
		return min(age/10, time.Second)
	}
	return min(age, longestLookRest)
}

// Close lets go of the namespace of a pod that has gone. Nothing can look at its sockets afterwards.
func (p *Pod) Close() {
	p.holds.close()
	p.file.Close()
	close(p.gone)
}

func (p *Pod) pinPrefix() string { return fmt.Sprintf("%s%d_", podPrefix, p.cookie) }

// A podSet is the pods that the last FollowPods found, oldest first.
type podSet struct {
	pattern string
	all     atomic.Pointer[[]*Pod]
	tidy    bool // Nothing is left of the pods that have gone.

	cutOffUnseen map[uint64]bool // These cookies' namespaces had lost all their interfaces when this agent started.
}

// findCutOff goes by the pins, which outlive their interfaces.
func (s *podSet) findCutOff(pins string) {
	s.cutOffUnseen = map[uint64]bool{}
	paths, _ := filepath.Glob(filepath.Join(pins, podPrefix+"*")) // tidyUpAfter reports that error.
	orphans := packethook.Orphans(paths)
	for _, path := range paths {
		var cookie uint64
		_, _ = fmt.Sscanf(filepath.Base(path), podPrefix+"%d", &cookie) // No namespace has the cookie 0.
		others, hasOthers := s.cutOffUnseen[cookie]
		s.cutOffUnseen[cookie] = (others || !hasOthers) && slices.Contains(orphans, path)
	}
}

// ownNamespace is never closed, since a thread that is in a pod must be able to return.
var ownNamespace = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/thread-self/ns/net") })

func (s *podSet) open(pattern string) error {
	s.pattern = pattern
	s.all.Store(new([]*Pod))
	if pattern == "" {
		return nil
	}
	home, err := ownNamespace()
	if err == nil {
		err = setNamespace(home)
	}
	if err != nil {
		return fmt.Errorf("the agent needs CAP_SYS_ADMIN for in_place.pods: %s", err.Error())
	}
	return nil
}

func (s *podSet) close() {
	for _, p := range *s.all.Swap(new([]*Pod)) {
		p.Close()
	}
}

func (s *podSet) withCookie(cookie uint64) *Pod { return withCookie(*s.all.Load(), cookie) }

func withCookie(pods []*Pod, cookie uint64) *Pod {
	if i := slices.IndexFunc(pods, func(p *Pod) bool { return p.cookie == cookie }); i >= 0 {
		return pods[i]
	}
	return nil
}

// Pods returns the host's pods. It may run beside other calls.
func (k *Kernel) Pods() []*Pod { return *k.pods.all.Load() }

// PodAt returns the pod that has an address, or nil. It takes the newest, since a namespace can outlive its pod, whose
// address is then given out again. It may run beside other calls.
func (k *Kernel) PodAt(address netip.Addr) *Pod {
	for _, p := range slices.Backward(k.Pods()) {
		if slices.Contains(p.network().addresses, address) {
			return p
		}
	}
	return nil
}

// FollowPods attaches the programs in new pods, and returns those that have gone, which the caller must close. One pod's
// failure does not hold up the others. It may run beside other calls.
func (k *Kernel) FollowPods() (gone []*Pod, err error) {
	k.attaching.Lock()
	defer k.attaching.Unlock()
	before := k.Pods()
	pods, err := k.findPods(before)
	k.pods.all.Store(&pods) // A pod must be known before the kernel can intercept its connections.
	for _, p := range before {
		if !slices.Contains(pods, p) {
			p.cutOff.Store(p.hasNoLink())
			gone = append(gone, p)
		}
	}
	for _, p := range pods {
		if now := time.Now(); !now.Before(p.lookAt) {
			p.fault = p.Enter(func() error { return k.attachIn(p) })
			if p.fault == nil && len(p.network().devices) > 0 {
				p.attached.Store(true)
			}
			p.lookAt = now.Add(p.restAt(now))
		}
		if p.fault != nil {
			err = errors.Join(err, fmt.Errorf("in %s: %w", p.Path, p.fault))
		}
	}
	if len(gone) > 0 || !k.pods.tidy {
		untidy := k.tidyUpAfter(pods)
		k.pods.tidy, err = untidy == nil, errors.Join(err, untidy)
	}
	return gone, err
}

// findPods keeps the known pods that still have a file, and adds the new ones.
func (k *Kernel) findPods(known []*Pod) (pods []*Pod, err error) {
	paths, err := filepath.Glob(k.pods.pattern)
	for _, path := range paths {
		identity, failure := os.Stat(path)
		if failure != nil { // It has just been removed.
			continue
		}
		isThis := func(p *Pod) bool { return os.SameFile(p.identity, identity) }
		if slices.ContainsFunc(pods, isThis) { // It has two names.
			continue
		}
		if i := slices.IndexFunc(known, isThis); i >= 0 {
			pods = append(pods, known[i])
			continue
		}
		p, failure := openPod(path)
		err = errors.Join(err, failure)
		if p != nil && p.cookie == k.namespace {
			p.Close()
		} else if p != nil {
			pods = append(pods, p)
		}
	}
	slices.SortStableFunc(pods, func(a, b *Pod) int { return a.foundAt.Compare(b.foundAt) })
	return pods, err
}

// openPod returns nil for a file on which no namespace is mounted yet, or any longer.
func openPod(path string) (*Pod, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p := &Pod{Path: path, file: file, foundAt: time.Now(), gone: make(chan struct{})}
	p.latest.Store(&podNetwork{})
	p.identity, err = file.Stat()
	if err == nil {
		err = p.Enter(func() (err error) {
			p.cookie, err = namespaceCookie()
			return err
		})
	}
	if err == nil {
		return p, nil
	}
	p.Close()
	if errors.Is(err, syscall.EINVAL) {
		return nil, nil
	}
	return nil, err
}

// attachIn runs in a pod's namespace, and puts the programs on each interface that has an address.
func (k *Kernel) attachIn(p *Pod) error {
	all, err := net.Interfaces()
	if err != nil {
		return err
	}
	var found podNetwork
	var hooks []packethook.Hook
	for _, device := range all {
		addresses := addressesOf(device)
		if len(addresses) > 0 && device.Flags&net.FlagLoopback == 0 && canTakePrograms(device) {
			found.devices = append(found.devices, device)
			found.addresses = append(found.addresses, addresses...)
			hooks = append(hooks, k.hooksOf(device, p.pinPrefix())...)
		}
	}
	was := p.latest.Swap(&found)
	isCurrent := p.fault == nil && !p.hasOldGuests
	p.hasOldGuests = false
	if isCurrent && slices.EqualFunc(was.devices, found.devices, func(a, b net.Interface) bool { return a.Index == b.Index }) {
		return nil
	}
	if p.holds == nil {
		p.holds = k.attachGentleHolds()
	}
	_, _ = keepWindows() // The agent warns if it cannot do that for its host.
	return errors.Join(k.listInterfaces(p.cookie, hooks), attachAll(hooks), k.detachAllBut(p.pinPrefix(), hooks))
}

func addressesOf(device net.Interface) (addresses []netip.Addr) {
	held, _ := device.Addrs() // It fails for an interface that has just gone.
	for _, a := range held {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			addresses = append(addresses, prefix.Addr())
		}
	}
	return addresses
}

// tidyUpAfter removes the links and entries of all other pods, also of those that went while no agent ran.
func (k *Kernel) tidyUpAfter(pods []*Pod) error {
	pins, err := filepath.Glob(filepath.Join(k.pins, podPrefix+"*"))
	for _, pin := range pins {
		if !slices.ContainsFunc(pods, func(p *Pod) bool { return strings.HasPrefix(filepath.Base(pin), p.pinPrefix()) }) {
			err = errors.Join(err, os.Remove(pin))
		}
	}
	return errors.Join(err, replaceSet(k.loaded.Maps["interfaces"], nil, func(key bpfInterface) bool {
		return key.Namespace != k.namespace && withCookie(pods, key.Namespace) == nil
	}))
}

// NameHost has the SYN-ACKs of servers on the chosen ports name this host, where their addresses may not. server.h says how.
func (k *Kernel) NameHost(cluster string, host coflow.Host, chosen func(port uint16) bool) {
	k.agent.Cluster, k.agent.Host, k.agent.HasPods = crc32.ChecksumIEEE([]byte(cluster)), uint32(host), 0
	if k.pods.pattern != "" {
		k.agent.HasPods = 1
	}
	setPorts(k.agent.NamedPorts[:], func(port uint16) bool { return host <= highestNamedHost && chosen(port) })
}

// ErrUnnamed says that a connection's handshake named no host.
var ErrUnnamed = errors.New("its server has not named its host")

// A Server is the far end of a connection that was opened here.
type Server struct {
	Host  coflow.Host
	Outer Tuple // If this host translates the connection's addresses, they leave it as these. Otherwise they are zero.
}

// ServerOf returns the server that has answered a connection, or else ErrUnnamed or Translated. It may run beside other calls.
func (k *Kernel) ServerOf(t Tuple) (server Server, err error) {
	if k.pods.pattern == "" && !k.isListedElsewhere(t.Peer) {
		return server, ErrUnnamed
	}
	server.Host, err = k.hostThatSees(t, t)
	if errors.Is(err, Translated) {
		if inner, outer := k.nat.find(t.Local, t.Peer); inner == t {
			server.Outer = outer
			server.Host, err = k.hostThatSees(t, outer)
		}
	}
	return server, err
}

// isListedElsewhere reports whether a server has one of the ports to Intercept, at an address that SetCluster has not named.
func (k *Kernel) isListedElsewhere(server netip.AddrPort) bool {
	if k.agent.Ports[server.Port()/64]>>(server.Port()%64)&1 == 0 {
		return false
	}
	_, known := lookUp[bpfEndpoint, uint8](k.loaded.Maps["cluster"], endpointOf(netip.AddrPortFrom(server.Addr(), 0)))
	return !known
}

func (k *Kernel) hostThatSees(t, outer Tuple) (coflow.Host, error) {
	pod := k.PodAt(t.Local.Addr())
	for _, device := range k.candidates(pod) {
		info := bpfServerInfo{Tuple: t.key(), Outer: outer.key()}
		packet, _ := binary.Append(make([]byte, ethernetHeader), binary.NativeEndian, info) // Its size is fixed.
		if pod.Enter(func() error { return run(k.loaded.Programs["find_server"], packet, 0, device.Index) }) == nil {
			_, _ = binary.Decode(packet[ethernetHeader:], binary.NativeEndian, &info)
		}
		switch info.Naming {
		case bpfNamingNAMED:
			return coflow.Host(info.Host), nil
		case bpfNamingMISNAMED:
			return 0, Translated
		}
	}
	return 0, ErrUnnamed
}

// TargetPort returns the port to which this host has translated that of a pod's server, or else that port itself. It may run
// beside other calls.
func (k *Kernel) TargetPort(t Tuple) uint16 {
	if inner, outer := k.nat.find(t.Local, t.Peer); inner == t {
		return outer.Peer.Port()
	}
	return t.Peer.Port()
}

// Untranslated takes a Server's Outer addresses, and returns those of the socket. It returns any others as they are. It may run
// beside other calls.
func (k *Kernel) Untranslated(t Tuple) Tuple {
	if inner, outer := k.nat.find(t.Peer, t.Local); outer == t {
		return inner
	}
	return t
}
