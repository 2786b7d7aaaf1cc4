package clamp

import (
	"errors"
	"net"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// These go with TICK_LENGTH of clock.h.
const (
	delayRate  = 1_000_000 // bytes a second
	delayBurst = 3100
	clockMTU   = 4000
)

// makeClockInterfaces makes the pair in the caller's namespace, or mends what an earlier agent has left there.
func makeClockInterfaces(names [2]string) (pair [2]net.Interface, err error) {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU, attributes.NumTxQueues, attributes.NumRxQueues = names[0], clockMTU, 1, 1
	veth := netlink.NewVeth(attributes)
	veth.PeerName = names[1]
	if err := netlink.LinkAdd(veth); err != nil && !errors.Is(err, unix.EEXIST) {
		return pair, err
	}
	for i, name := range names {
		pair[i], err = setUpDelay(name)
		if err != nil {
			break
		}
	}
	return pair, err
}

// setUpDelay gives the interface its token bucket, and no address, so that the host sends nothing there by itself.
func setUpDelay(name string) (net.Interface, error) {
	const noAddress = 1 // IN6_ADDR_GEN_MODE_NONE
	link, err := netlink.LinkByName(name)
	if err != nil {
		return net.Interface{}, err
	}
	_ = netlink.LinkSetIP6AddrGenMode(link, noAddress) // A host without IPv6 has no such setting.
	a := link.Attrs()
	bucket := &netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: a.Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
		Rate:       delayRate, Buffer: netlink.Xmittime(delayRate, delayBurst), Limit: 2 * delayBurst,
	}
	err = errors.Join(netlink.QdiscReplace(bucket), netlink.LinkSetARPOff(link), netlink.LinkSetUp(link))
	return net.Interface{Index: a.Index, Name: a.Name, HardwareAddr: a.HardwareAddr}, err
}

func hasInterface(index int) bool {
	_, err := netlink.LinkByIndex(index)
	return err == nil
}

// deleteClockInterfaces deletes both, if the caller's namespace has them.
func deleteClockInterfaces(names [2]string) error {
	link, err := netlink.LinkByName(names[0])
	if err != nil {
		return nil
	}
	return netlink.LinkDel(link)
}
