package packethook

import (
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A filter of tc has no pin, and keeps its program until somebody deletes it from inside its namespace. So the filter gets
// only a stub, which jumps to the program through a table of one entry, and the pin is that table's. The kernel empties a table
// when its last pin goes, and the stub then passes every packet on. See journal/decisions/linux-6.1.md.
type tc struct{}

// The filters of one priority must be of one kind, and the newest runs first. Other kinds may have taken so many priorities.
const lastPriority = 16

// A table is the map through which a stub jumps.
type table struct {
	*ebpf.Map
	id ebpf.MapID
}

func openTable(pin string) (table, error) {
	m, err := ebpf.LoadPinnedMap(pin, nil)
	if err != nil {
		return table{}, err
	}
	return asTable(m)
}

func newTable() (table, error) {
	m, err := ebpf.NewMap(&ebpf.MapSpec{Name: "hook", Type: ebpf.ProgramArray, KeySize: 4, ValueSize: 4, MaxEntries: 1})
	if err != nil {
		return table{}, err
	}
	return asTable(m)
}

// asTable closes the map if it is none.
func asTable(m *ebpf.Map) (table, error) {
	info, err := m.Info()
	if err != nil || m.Type() != ebpf.ProgramArray {
		m.Close()
		return table{}, errors.Join(os.ErrInvalid, err)
	}
	id, _ := info.ID() // Linux has told it since 4.13.
	return table{m, id}, nil
}

// filterName is how `tc filter show` lists the filter that jumps through this table.
func (t table) filterName() string { return fmt.Sprint("shufflefair:", t.id) }

func (t table) newStub() (*ebpf.Program, error) {
	const nextFilter = -1 // TC_ACT_UNSPEC
	return ebpf.NewProgram(&ebpf.ProgramSpec{Name: "shufflefair", Type: ebpf.SchedCLS, License: "Dual BSD/GPL", Instructions: asm.Instructions{
		asm.LoadMapPtr(asm.R2, t.FD()),
		asm.Mov.Imm(asm.R3, 0),
		asm.FnTailCall.Call(),
		asm.Mov.Imm(asm.R0, nextFilter),
		asm.Return(),
	}})
}

// handle follows from the pin, so that a filter takes the place of one that an earlier pin of that name has left idle.
func (h Hook) handle() uint32 { return crc32.ChecksumIEEE([]byte(h.Pin))>>1 | 1 }

func (h Hook) parent() uint32 {
	if h.Egress {
		return netlink.HANDLE_MIN_EGRESS
	}
	return netlink.HANDLE_MIN_INGRESS
}

func (h Hook) link() netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: h.Device.Index}}
}

// filters returns the hook's filters that run BPF programs, in the order in which they run.
func (h Hook) filters() (filters []*netlink.BpfFilter, err error) {
	all, err := netlink.FilterList(h.link(), h.parent())
	for _, f := range all {
		if filter, isBPF := f.(*netlink.BpfFilter); isBPF {
			filters = append(filters, filter)
		}
	}
	return filters, err
}

func (m tc) replace(h Hook) error {
	if _, err := m.inFront(h); err != nil {
		return err
	}
	t, err := openTable(h.Pin)
	if err != nil {
		return err
	}
	defer t.Close()
	return t.Put(uint32(0), h.Program)
}

func (tc) attachFirst(h Hook) error {
	t, err := newTable()
	if err != nil {
		return err
	}
	defer t.Close()
	stub, err := t.newStub()
	if err != nil {
		return err
	}
	defer stub.Close()
	if err := errors.Join(t.Put(uint32(0), h.Program), h.addQdisc()); err != nil {
		return err
	}
	old, _ := h.filters() // If one with this handle stays, the new one fails.
	for _, filter := range old {
		if filter.Handle == h.handle() {
			deleteFilter(filter)
		}
	}
	_ = os.Remove(h.Pin) // If it stays, the new one fails.
	if err := t.Pin(h.Pin); err != nil {
		return err
	}
	return h.addFilter(stub, t.filterName())
}

// addQdisc gives the interface the qdisc that holds filters for both directions. Other tools share it, so it is never deleted.
func (h Hook) addQdisc() error {
	place := netlink.QdiscAttrs{LinkIndex: h.Device.Index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0)}
	err := netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: place})
	if errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("before Linux 6.6 this needs the module sch_ingress: %w", err)
	} else if !errors.Is(err, unix.EEXIST) {
		return err
	}
	qdiscs, err := netlink.QdiscList(h.link())
	if slices.ContainsFunc(qdiscs, func(q netlink.Qdisc) bool { return q.Type() == "ingress" }) { // It would run both programs on what arrives.
		return errors.New("it has the qdisc \"ingress\", which takes no filter for what leaves: replace that with \"clsact\", or use Linux 6.6")
	}
	return err
}

func (h Hook) addFilter(stub *ebpf.Program, name string) (err error) {
	filter := &netlink.BpfFilter{Fd: stub.FD(), Name: name, DirectAction: true}
	filter.FilterAttrs = netlink.FilterAttrs{LinkIndex: h.Device.Index, Parent: h.parent(), Handle: h.handle(), Protocol: unix.ETH_P_ALL}
	for filter.Priority = 1; filter.Priority <= lastPriority; filter.Priority++ {
		if err = netlink.FilterAdd(filter); !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	if errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("before Linux 6.6 this needs the module cls_bpf: %w", err)
	}
	return err
}

func (tc) inFront(h Hook) (others []ebpf.ProgramID, err error) {
	t, err := openTable(h.Pin)
	if err != nil {
		return nil, ErrDetached
	}
	defer t.Close()
	filters, err := h.filters()
	if err != nil {
		return nil, err
	}
	own := slices.IndexFunc(filters, func(f *netlink.BpfFilter) bool { return f.Name == t.filterName() })
	if own < 0 {
		return nil, ErrDetached
	}
	ally := Hook{Pin: h.Ally}.handle()
	for _, filter := range filters[:own] {
		if filter.Protocol == unix.ETH_P_ALL && filter.Handle != ally { // No filter can join a priority that has another protocol.
			others = append(others, ebpf.ProgramID(filter.Id))
		}
	}
	return others, nil
}

// orphans looks for tables that no program uses, since a stub goes with its interface.
func (tc) orphans(pins []string) (orphans []string) {
	if len(pins) == 0 {
		return nil
	}
	used, err := mapsInUse()
	if err != nil {
		return nil
	}
	for _, pin := range pins {
		if t, err := openTable(pin); err == nil {
			if !used[t.id] {
				orphans = append(orphans, pin)
			}
			t.Close()
		}
	}
	return orphans
}

func mapsInUse() (map[ebpf.MapID]bool, error) {
	used := map[ebpf.MapID]bool{}
	for id, err := ebpf.ProgramGetNextID(0); !errors.Is(err, os.ErrNotExist); id, err = ebpf.ProgramGetNextID(id) {
		if err != nil {
			return nil, err
		}
		program, err := ebpf.NewProgramFromID(id)
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		info, err := program.Info()
		program.Close()
		if err != nil {
			return nil, err
		}
		maps, _ := info.MapIDs() // It reports false for a program that uses none.
		for _, m := range maps {
			used[m] = true
		}
	}
	return used, nil
}

// deleteFilters deletes those that jump through some pins' tables. Any that stay do nothing once the pins have gone.
func deleteFilters(pins []string) {
	names := map[string]bool{}
	for _, pin := range pins {
		if t, err := openTable(pin); err == nil {
			names[t.filterName()] = true
			t.Close()
		}
	}
	if len(names) == 0 {
		return
	}
	devices, _ := net.Interfaces()
	for _, device := range devices {
		for _, egress := range []bool{false, true} {
			filters, _ := Hook{Device: device, Egress: egress}.filters()
			for _, filter := range filters {
				if names[filter.Name] {
					deleteFilter(filter)
				}
			}
		}
	}
}

func deleteFilter(filter *netlink.BpfFilter) { _ = netlink.FilterDel(filter) }
