//go:build linux

// Package scale runs real processes for long, or with a large registry. It uses only the binary and the public client.
package scale

import (
	"encoding/json"
	"flag"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

type node struct {
	Name, Address, Metrics string
	PID                    int
}

// A dev is a cluster that `shufflefair dev` runs.
type dev struct {
	*testing.T
	dir                 string
	Coordinators, Hosts []node
}

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		os.Exit(m.Run())
	}
	os.Exit(cluster.WithBinary(m.Run))
}

func startDev(t *testing.T, flags ...string) *dev {
	testenv.Long(t)
	parent, err := os.MkdirTemp("", "sf") // short, for the sockets' sake
	d := &dev{T: t, dir: filepath.Join(parent, "c")}
	d.must(err)
	t.Cleanup(func() {
		logs := map[string]string{}
		files, _ := filepath.Glob(filepath.Join(d.dir, "*", "*", cluster.LogName))
		for _, file := range files {
			logs[filepath.Base(filepath.Dir(file))] = file
		}
		cluster.KeepLogs(t, logs)
		_ = os.RemoveAll(parent)
	})
	cmd := exec.Command(cluster.Binary(), append([]string{"dev", "--json", "--dir", d.dir}, flags...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.StdoutPipe()
	d.must(err)
	d.must(cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Signal(syscall.SIGTERM); _ = cmd.Wait() })
	d.must(json.NewDecoder(out).Decode(d))
	return d
}

func (d *dev) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *dev) config(tenant string) client.Config {
	ca, err := os.ReadFile(filepath.Join(d.dir, "ca.pem"))
	d.must(err)
	token, err := os.ReadFile(filepath.Join(d.dir, "tenants", tenant+".token"))
	d.must(err)
	config := client.Config{CA: ca, Token: strings.TrimSpace(string(token))}
	for _, c := range d.Coordinators {
		config.Coordinators = append(config.Coordinators, c.Address)
	}
	return config
}

// scrape returns a node's metrics by name.
func scrape(address string) map[string]float64 {
	values := map[string]float64{}
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return values
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	for line := range strings.Lines(string(text)) {
		if name, value, ok := strings.Cut(strings.TrimSpace(line), " "); ok && name != "#" {
			values[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return values
}
