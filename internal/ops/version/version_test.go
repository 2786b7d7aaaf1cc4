package version

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// wantStated checks the first match of a pattern's group in a file of the repository.
func wantStated(t *testing.T, file, pattern, want string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("../../..", file))
	if err != nil {
		t.Fatal(err)
	}
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	if match == nil {
		t.Errorf("nothing in %s matches %s", file, pattern)
	} else if string(match[1]) != want {
		t.Errorf("%s gives %s, and the binary %s", file, match[1], want)
	}
}

func TestEveryPartOfAReleaseHasTheSameVersion(t *testing.T) {
	wantStated(t, "CHANGELOG.md", `(?m)^## (\d\S*)`, String())
	wantStated(t, "spark/pom.xml", `<artifactId>shufflefair-spark</artifactId>\s*<version>(.*)</version>`, String())
	wantStated(t, "flink/pom.xml", `<artifactId>shufflefair-flink</artifactId>\s*<version>(.*)</version>`, String())
	wantStated(t, "deploy/helm/Chart.yaml", `(?m)^version: (.*)`, String())
	wantStated(t, "Makefile", `(?m)^IMAGE .*,(.*)\)$`, String())
	wantStated(t, "python/pyproject.toml", `(?m)^version = "(.*)"`, String())
}

func TestEveryPartOfAReleaseSpeaksTheSameProtocols(t *testing.T) {
	protocols := compat.Supported().String()
	wantStated(t, "spark/src/main/java/io/shufflefair/spark/Agent.java", `PROTOCOLS = "(.*)"`, protocols)
	wantStated(t, "flink/src/main/java/io/shufflefair/flink/Agent.java", `PROTOCOLS = "(.*)"`, protocols)
	wantStated(t, "python/shufflefair/_agent.py", `PROTOCOLS = "(.*)"`, protocols)
}
