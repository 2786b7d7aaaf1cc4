package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	issueRow = regexp.MustCompile(`(?m)^\| ([A-Z]+\d[^|]*) \|`)
	// The second form is the simulator's, which passes its ID on to testenv.ExpectedToFail.
	bugMark = regexp.MustCompile(`(?:testenv\.Bug\{ID: |isExpectedToBreak\(t, )"(\w+)"`)
)

func TestTheKnownIssuesSayWhichHaveATest(t *testing.T) {
	marked := map[string]string{}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		for _, mark := range bugMark.FindAllSubmatch(text, -1) {
			marked[string(mark[1])] = path
		}
		return err
	})
	if err != nil || len(marked) == 0 {
		t.Fatalf("found %d marked tests: %v", len(marked), err)
	}
	_, open, _ := strings.Cut(prose(filepath.Join(root, "README.md")), "## Known issues")
	listed := map[string]bool{}
	for _, row := range issueRow.FindAllStringSubmatch(open, -1) {
		for cell := range strings.SplitSeq(row[1], ", ") {
			id, saysNoTest := strings.CutSuffix(cell, "†")
			listed[id] = true
			if path := marked[id]; saysNoTest && path != "" {
				t.Errorf("%s shows %s: take the † off that ID in README.md", path, id)
			} else if !saysNoTest && path == "" {
				t.Errorf("no test is marked for %s: remove its row from README.md if it is mended, or else write %[1]s†", id)
			}
		}
	}
	for id, path := range marked {
		if !listed[id] {
			t.Errorf("%s is marked for %s, which README.md does not list as open", path, id)
		}
	}
}
