package config

import (
	"net"
	"os"
	"path/filepath"
	"testing"
)

func TestALinksCapacityIsItsSpeedLessTheHeaders(t *testing.T) {
	for _, c := range []struct {
		speed string
		mtu   int
		want  float64 // 0 for an error
	}{{"25000\n", 1500, 22_688}, {"25000\n", 9000, 24_191}, {"-1\n", 1500, 0}, {"", 65_536, 0}} {
		sysfs := t.TempDir()
		if err := os.WriteFile(filepath.Join(sysfs, "speed"), []byte(c.speed), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := capacityOf(net.Interface{MTU: c.mtu}, sysfs); got != Mbps(c.want) || (err != nil) != (c.want == 0) {
			t.Errorf("a speed of %q with an MTU of %d gave %v, %v", c.speed, c.mtu, got.Mbps(), err)
		}
	}
}
