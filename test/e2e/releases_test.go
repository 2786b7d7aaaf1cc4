package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// The tests of upgrades need releases that do not exist yet. This file builds them from the tree, with the edits that a
// developer would make by CONTRIBUTING.md. The edits go to the compiler as an overlay, so no file of the tree changes.

// A release is the path of a binary.
type release string

// thisRelease is the test binary, which acts as shufflefair when it is started as a node or by release.run.
func thisRelease(t *testing.T) release {
	self, err := os.Executable()
	check(t, err)
	return release(self)
}

// An edit replaces the matches of a pattern in a package, in whichever file that is.
type edit struct{ pkg, pattern, replacement string }

// newFields adds one to reports and leases, which needs no new protocol.
var newFields = []edit{
	{"internal/net/wire", `(?s)(func \(\w+ \*Report\) walk\(.*?)\n\}`, "$1\n\tinteger(f, 1000, new(uint64(1)))\n}"},
	{"internal/net/wire", `(?s)(func \(\w+ \*Lease\) walk\(.*?)\n\}`, "$1\n\tinteger(f, 1000, new(uint64(1)))\n}"},
}

// nextRelease speaks this release's protocol.
func nextRelease(t *testing.T) release { return buildRelease(t, "next", compat.Newest) }

// farRelease speaks the protocol after this release's, and its agents accept no other from programs.
func farRelease(t *testing.T) release {
	return buildRelease(t, "far", compat.Newest+1, edit{"internal/net/compat", `OldestCaller Protocol = \d+`, "OldestCaller = Newest"})
}

func buildRelease(t *testing.T, name string, protocol compat.Protocol, more ...edit) release {
	t.Helper()
	root, err := filepath.Abs("../..")
	check(t, err)
	changed := map[string]string{} // the new text of each file
	numbers := []edit{
		{"internal/ops/version", `const Release = ".*"`, fmt.Sprintf("const Release = %q", name)},
		{"internal/net/compat", `(Oldest|Newest) Protocol = \d+`, fmt.Sprint("$1 Protocol = ", protocol)},
	}
	for _, e := range slices.Concat(numbers, newFields, more) {
		e.apply(t, root, changed)
	}

	dir := t.TempDir()
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for file, text := range changed {
		overlay.Replace[file] = filepath.Join(dir, fmt.Sprint(len(overlay.Replace), ".go"))
		check(t, os.WriteFile(overlay.Replace[file], []byte(text), 0o644))
	}
	text, err := json.Marshal(overlay)
	check(t, err)
	overlayFile := filepath.Join(dir, "overlay.json")
	binary := filepath.Join(dir, "shufflefair")
	check(t, os.WriteFile(overlayFile, text, 0o644))
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", overlayFile, "-o", binary, "./cmd/shufflefair")
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the release %q: %v\n%s", name, err, out)
	}
	return release(binary)
}

func (e edit) apply(t *testing.T, root string, changed map[string]string) {
	t.Helper()
	pattern := regexp.MustCompile(e.pattern)
	files, err := filepath.Glob(filepath.Join(root, e.pkg, "*.go"))
	check(t, err)
	for _, file := range files {
		text, edited := changed[file]
		if !edited {
			original, err := os.ReadFile(file)
			check(t, err)
			text = string(original)
		}
		if !strings.HasSuffix(file, "_test.go") && pattern.MatchString(text) {
			changed[file] = pattern.ReplaceAllString(text, e.replacement)
			return
		}
	}
	t.Fatalf("nothing in %s matches %s any more: bring the edit in line with the code", e.pkg, e.pattern)
}

// atOnce is how long a refusal may take. It is generous, and still far below the minute for which streams wait.
const atOnce = 10 * time.Second

// run runs a command of the release. One that has not ended within the limit is killed, and its exit code is -1.
func (r release) run(t *testing.T, limit time.Duration, line string) outcome {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	var out, errs strings.Builder
	cmd := exec.CommandContext(ctx, string(r), strings.Fields(line)...)
	cmd.Env = append(os.Environ(), asBinary+"=1")
	cmd.Stdout = &out
	cmd.Stderr = &errs
	if err := cmd.Run(); cmd.ProcessState == nil {
		return outcome{err: err.Error(), code: -1}
	}
	return outcome{out.String(), errs.String(), cmd.ProcessState.ExitCode()}
}

// An installation is a directory with a link, for each node, to the release that the node runs from its next start.
type installation string

func installEverywhere(t *testing.T, r release, nodes ...string) installation {
	in := installation(t.TempDir())
	for _, node := range nodes {
		check(t, in.install(r, node))
	}
	return in
}

func (in installation) executable(node string) string { return filepath.Join(string(in), node) }

func (in installation) install(r release, node string) error {
	if err := os.RemoveAll(in.executable(node)); err != nil {
		return err
	}
	return os.Symlink(string(r), in.executable(node))
}
