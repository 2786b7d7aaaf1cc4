package engines

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
)

func TestFlinksTLSChecksTheProducersNameThroughATunnel(t *testing.T) {
	t.Parallel()
	r := newRig(t, false, nil)
	store := filepath.Join(r.dir, "keys")
	r.check(exec.Command("keytool", "-genkeypair", "-keyalg", "RSA", "-keystore", store, "-storepass", "secret", "-dname", "CN=flink",
		"-ext", fmt.Sprintf("san=ip:%s,ip:%s,ip:%s", r.ip(0), r.ip(1), r.ip(2))).Run())
	r.flinkSettings = fmt.Sprintf(`
security.ssl.internal:
  enabled: true
  keystore: %[1]s
  truststore: %[1]s
  keystore-password: secret
  truststore-password: secret
  key-password: secret
`, store)
	startFlink(r, true)
	if result := r.run(job, nil); strings.HasPrefix(result, "failed") {
		t.Fatal(result)
	}
	(&story{rig: r, prefix: "flink/", seen: map[client.ID]bool{}}).expectEnds(client.Complete)
}
