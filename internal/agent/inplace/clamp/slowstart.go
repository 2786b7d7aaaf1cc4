package clamp

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A scheduled connection often stands still, between two shuffles or while it waits for its turn. Linux then shrinks its
// congestion window, and TCP leaves the next grants unused for several round trips. The gates already keep such a burst within both
// ports. No socket option prevents that, so the agent turns it off in each network namespace that has the programs.
//
// Invariant: the host's setting lasts as long as the programs do, and Remove puts it back only if an agent has changed it.
// A pod keeps its own until it ends. Nothing here needs a lock. See journal/decisions/no-restart-after-idling.md.

const (
	slowStartSetting = "sys/net/ipv4/tcp_slow_start_after_idle"
	// slowStartMark is an empty directory among the pins. It says that the host had the setting on.
	slowStartMark = "slow_start_was_on"
)

// procMounts are where the setting is looked for. A container has its own /proc/sys read-only, so the Helm chart adds the second.
var procMounts = []string{"/proc", "/host/proc"}

// keepWindows turns the setting off in the caller's namespace, and reports whether it was on.
func keepWindows() (wasOn bool, err error) {
	value, err := os.ReadFile(filepath.Join(procMounts[0], slowStartSetting))
	if err != nil || strings.TrimSpace(string(value)) == "0" {
		return false, err
	}
	return true, setSlowStart("0")
}

func setSlowStart(value string) (err error) {
	for _, mount := range procMounts {
		failure := os.WriteFile(filepath.Join(mount, slowStartSetting), []byte(value), 0)
		if failure == nil {
			return nil
		}
		err = errors.Join(err, failure)
	}
	return err
}

// KeepWindows keeps the congestion windows of the host's connections from restarting after a pause. A failure costs only speed.
func (k *Kernel) KeepWindows() error {
	wasOn, err := keepWindows()
	if err == nil && wasOn {
		err = os.MkdirAll(filepath.Join(k.pins, slowStartMark), 0o700)
	}
	if err != nil {
		return fmt.Errorf("%w; set net.ipv4.tcp_slow_start_after_idle to 0", err)
	}
	return nil
}

// restoreSlowStart undoes KeepWindows. It comes before the pins are removed.
func restoreSlowStart(pins string) {
	if _, err := os.Stat(filepath.Join(pins, slowStartMark)); err == nil {
		_ = setSlowStart("1") // Whoever may not write it must still be able to remove the programs.
	}
}
