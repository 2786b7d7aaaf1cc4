package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// A command line starts a line of code, follows a shell's punctuation, or is quoted in prose or in an error.
	commandLine = regexp.MustCompile("(?m)(?:^\\s*|[$(;|&] ?|[`']|^\\s*bin/|=/usr/local/bin/|cmd/|ssh \\S+ )shufflefair ([a-z][^\n`'|;&#)$]*)")
	podArgs     = regexp.MustCompile(`args:\n((?:\s+- .*\n)+)`)
)

// Whatever a document, a manifest, an example or an error tells people to run must exist, with every flag.
func TestEveryCommandThatWeNameExists(t *testing.T) {
	checked := 0
	err := filepath.WalkDir("../../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !slices.Contains([]string{".md", ".go", ".service", ".yaml"}, filepath.Ext(path)) || strings.HasSuffix(path, "_test.go") {
			return err
		}
		raw, err := os.ReadFile(path)
		text := podArgs.ReplaceAllStringFunc(strings.ReplaceAll(string(raw), "\\\n", " "), func(list string) string {
			return "\nshufflefair " + strings.Join(strings.Fields(strings.NewReplacer("args:", "", "- ", "").Replace(list)), " ") + "\n"
		})
		for _, line := range commandLine.FindAllStringSubmatch(text, -1) {
			checked++
			if missing := missingFrom(strings.Fields(strings.ReplaceAll(line[1], `"`, " "))); missing != "" {
				t.Errorf("%s: there is no %s in: shufflefair %s", path, missing, line[1])
			}
		}
		return err
	})
	if err != nil || checked < 50 {
		t.Errorf("checked %d command lines: %v", checked, err)
	}
}

func missingFrom(words []string) string {
	root := newRoot()
	root.InitDefaultCompletionCmd()
	root.InitDefaultHelpCmd()
	cmd, rest, _ := root.Find(words)
	cmd.InitDefaultHelpFlag()
	if cmd.HasSubCommands() && len(rest) > 0 && !strings.HasPrefix(rest[0], "--") {
		return rest[0]
	}
	for _, word := range rest {
		if name, _, _ := strings.Cut(word, "="); len(name) > 2 && strings.HasPrefix(name, "--") && cmd.Flags().Lookup(name[2:]) == nil {
			return name
		}
	}
	return ""
}
