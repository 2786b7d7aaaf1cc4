package clamp

import (
	"errors"
	"io"

	"github.com/cilium/ebpf/link"
)

// MisledBBR gets a value when a look at some connection has shown that RestartBBR is due.
func (k *Kernel) MisledBBR() <-chan struct{} { return k.misled }

// RestartBBR starts BBR afresh on each watched connection that crawls or is cut off. It may run beside other calls.
func (k *Kernel) RestartBBR() (err error) {
	for pod := range k.misledIn.Range {
		k.misledIn.Delete(pod)
		err = errors.Join(err, pod.(*Pod).Enter(k.visitSockets))
	}
	return err
}

func (k *Kernel) visitSockets() error {
	iterator, err := link.AttachIter(link.IterOptions{Program: k.loaded.Programs["restart_bbr"]})
	if err != nil {
		return err
	}
	defer iterator.Close()
	walk, err := iterator.Open()
	if err != nil {
		return err
	}
	defer walk.Close()
	_, err = io.Copy(io.Discard, walk)
	return err
}
