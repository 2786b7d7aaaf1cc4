package inplace_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Until its input ends, this runs blocks in four threads, and prints each one's digest and outcome. A fifth of them fail half way.
const pythonCrowd = `
import hashlib, os, random, shufflefair, sys, threading
stop = threading.Event()
def run():
    while not stop.is_set():
        part = os.urandom(random.choice([100, 50_000, 500_000]))
        try:
            with shufflefair.Client().coflow(timeout=60) as c, c.connect("h1", 8080, timeout=60) as s:
                s.sendall(part[:50])
                1 / random.randrange(5)
                s.sendall(part[50:])
            outcome = c.state
        except (ZeroDivisionError, shufflefair.Error, OSError) as error:
            outcome = getattr(error, "code", type(error).__name__)
        os.write(1, f"{hashlib.sha256(part).hexdigest()} {outcome}\n".encode())
for _ in range(4):
    threading.Thread(target=run).start()
sys.stdin.read()
stop.set()
`

func TestNoFaultGivesABlockInPlaceAWrongAnswer(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "python3")
	b := newTestbed(t, cluster.Options{Hosts: 2, Faulty: true})
	var endedCleanly sync.Map
	go func() {
		for conn, err := b.servers[1].Accept(); err == nil; conn, err = b.servers[1].Accept() {
			go func() {
				defer conn.Close()
				if got, err := io.ReadAll(conn); err == nil {
					endedCleanly.Store(fmt.Sprintf("%x", sha256.Sum256(got)), len(got))
				}
			}()
		}
	}()
	k := b.startBlock([]string{"python3", "-B", "-c", pythonCrowd})
	outcomes, counts := map[string]string{}, map[string]int{}
	readUntil := func(complete int) {
		for counts["complete"] != complete {
			line, err := k.output.ReadString('\n')
			if err != nil {
				return
			}
			digest, outcome, _ := strings.Cut(strings.TrimSpace(line), " ")
			outcomes[digest] = outcome
			counts[outcome]++
			if _, arrived := endedCleanly.Load(digest); outcome == "complete" && !arrived || outcome == "TimeoutError" || len(digest) != 2*sha256.Size {
				t.Errorf("%q, and the server has it: %v", line, arrived)
			}
		}
	}
	for _, kind := range []fault.Kind{fault.PauseAgent, fault.KillAgent, fault.CutAgent} {
		for host := range 2 {
			readUntil(counts["complete"] + 30)
			mend := b.inject(kind, host)
			time.Sleep(time.Second)
			mend()
		}
	}
	heal := must(b.network.Cut(1))
	time.Sleep(time.Second)
	b.check(heal())
	b.inject(fault.KillCoordinators, 0)()
	readUntil(counts["complete"] + 30)
	b.check(k.input.Close())
	readUntil(-1)
	b.check(k.command.Wait())
	for digest, size := range endedCleanly.Range {
		if outcomes[digest.(string)] == "" {
			t.Errorf("the server read a clean end after %d bytes, which were no whole upload", size)
		}
	}
	t.Log(counts)
	b.expectNothingLeft()
}
