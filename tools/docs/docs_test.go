package main

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/tools/internal/results"
)

const root = "../.."

func TestMain(m *testing.M) {
	cluster.RunChild()
	os.Exit(m.Run())
}

func TestGeneratedDocumentsAreCurrent(t *testing.T) {
	files, err := generate(t.Context(), root)
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range files {
		if got, _ := os.ReadFile(filepath.Join(root, path)); string(got) != want {
			t.Errorf("%s is out of date: run `go run ./tools/docs`", path)
		}
	}
}

func TestATableShowsMissesAndBrokenPromises(t *testing.T) {
	run := func(p99 float64, broken ...string) results.Run {
		return results.Run{Kind: results.Emulated, Name: "n", Variant: "default", Commit: "c", Workload: "w", Figures: map[string]float64{"p99": p99}, Broken: broken}
	}
	table := &table{stored: runs{run(2), run(1234.5, "progress"), run(math.MaxFloat64)}}
	table.claim("p99", table.emulated("n").figure("p99"), atMost(2))
	want := "| p99 | 2.00; 1,234; never | ≤ 2: **missed in 2 of 3** |\n\n*Emulated at commit `c`. In a run of `n` (default), the guarantee named `progress` broke.*\n"
	if got := table.String(); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestTheSummaryMarksAPeerThatWins(t *testing.T) {
	table := new(table)
	for variant, p99s := range map[string][]float64{"cubic": {100}, "marks": {50, 2, 3}, "in-place": {1, 5, 6}} {
		for _, p99 := range p99s {
			table.stored = append(table.stored, results.Run{Kind: results.Emulated, Name: "peers-peak", Variant: variant, Figures: map[string]float64{"small_p99": p99}})
		}
	}
	summary(table)
	if want := "| 100× | **3.00×** | 5.00× |"; !strings.HasSuffix(table.lines[2], want) {
		t.Errorf("the row is %q, want it to end in %q", table.lines[2], want)
	}
}

func TestRunsOfDifferentWorkloadsAreNotCompared(t *testing.T) {
	of := func(digest string) runs { return runs{{Digest: digest, Figures: map[string]float64{"x": 2}}} }
	if same, other := of("a").over(of("a"), "x"), of("a").over(of("b"), "x"); same.String() != "1.00" || other.String() != "not measured" {
		t.Errorf("the ratio is %v on the same file, and %v on another", same, other)
	}
}

func TestEveryRepeatIsComparedWithALoneRun(t *testing.T) {
	of := func(x float64) results.Run { return results.Run{Figures: map[string]float64{"x": x}} }
	if got := (runs{of(1), of(3)}).over(runs{of(2)}, "x"); got.String() != "0.50; 1.50" {
		t.Errorf("the ratios are %v", got)
	}
}

var (
	codeBlock    = regexp.MustCompile("(?ms)^```.*?^```$")
	markdownLink = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// prose returns a Markdown file without its blocks of code.
func prose(path string) string {
	text, _ := os.ReadFile(path)
	return codeBlock.ReplaceAllString(string(text), "")
}

func hasAnchor(path, anchor string) bool {
	for _, title := range heading.FindAllStringSubmatch(prose(path), -1) {
		if strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	checked := 0
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, link := range markdownLink.FindAllStringSubmatch(prose(path), -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			checked++
			file, anchor, _ := strings.Cut(link[1], "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !hasAnchor(target, anchor) {
				t.Errorf("%s links to %s, which does not exist", path, link[1])
			}
		}
		return nil
	})
	if err != nil || checked < 100 {
		t.Errorf("checked %d links: %v", checked, err)
	}
}

func TestEveryJournalEntryIsDatedAndInTheIndex(t *testing.T) {
	journal := os.DirFS(filepath.Join(root, "journal"))
	entries, _ := fs.Glob(journal, "*/*.md")
	entries = slices.DeleteFunc(entries, func(name string) bool { return name == "bugs/README.md" })
	bugs, _ := fs.Glob(journal, "bugs/*/*.md")
	if loose, _ := fs.Glob(journal, "*.md"); len(loose) != 1 || len(entries) == 0 {
		t.Errorf("journal/ has %v, but entries belong in decisions/, measurements/ or bugs/AREA/", loose)
	}
	dated := regexp.MustCompile(`^# .*\n\n\*?\d{4}-\d\d-\d\d`)
	for _, name := range append(entries, bugs...) {
		if !dated.MatchString(prose(filepath.Join(root, "journal", name))) {
			t.Errorf("journal/%s needs a date, as in 2027-01-05, in the paragraph after its title", name)
		}
		index := "journal/README.md"
		link, isBug := strings.CutPrefix(name, "bugs/")
		if isBug {
			index = "journal/bugs/README.md"
		}
		if !strings.Contains(prose(filepath.Join(root, index)), "]("+link+")") {
			t.Errorf("%s does not list %s", index, link)
		}
	}
}

func TestEveryDecisionSaysWhetherItStillHolds(t *testing.T) {
	decisions, _ := filepath.Glob(filepath.Join(root, "journal", "decisions", "*.md"))
	if len(decisions) == 0 {
		t.Fatal("journal/decisions is empty")
	}
	index := prose(filepath.Join(root, "journal", "README.md"))
	status := regexp.MustCompile(`Status: (current|superseded by \[)`)
	for _, path := range decisions {
		if !status.MatchString(prose(path)) {
			t.Errorf(`%s needs "Status: current" or "Status: superseded by [...](...)" after its date`, path)
		}
		marked := strings.Contains(index, "(decisions/"+filepath.Base(path)+"): **superseded**")
		if marked != strings.Contains(prose(path), "Status: superseded") {
			t.Errorf(`the line of %s in journal/README.md must end in ": **superseded**" if, and only if, that is its status`, path)
		}
	}
}
