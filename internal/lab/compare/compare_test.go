package compare

import (
	"encoding/xml"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// ran makes a report of coflows that took so many seconds. The first would take 2 s alone. 0 stands for never.
func ran(policy string, seconds ...time.Duration) *report.Report {
	var outcomes []report.Outcome
	for i, s := range seconds {
		outcomes = append(outcomes, report.Outcome{Tenant: "<ads>", Flows: 1, Ideal: 2 * time.Second >> i, CCT: s * time.Second, Finished: s > 0})
	}
	findings := report.Findings{
		Promises:    map[string]report.Verdict{},
		Shares:      map[string]report.Share{"<ads>": {Entitled: 10, Delivered: 50, Windows: 1}},
		Utilisation: report.Series{StepMS: 250, Values: []float64{0.5, 0.25}},
	}
	for _, name := range report.Promises {
		findings.Promises[name] = report.Verdict{Held: true, Checked: 1}
	}
	return report.New(record.Run{Kind: record.Simulated, Policy: policy, Hosts: 2, Scale: 1, Capacity: 1e9}, outcomes, findings)
}

func compared(t *testing.T, reports ...*report.Report) *Comparison {
	t.Helper()
	c, err := New(reports, []string{"a", "b", "c"})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestIsolationIsAgainstNCDRF(t *testing.T) {
	c := compared(t, ran("default", 9, 1, 5), ran("ncdrf", 4, 4, 4), ran("aalo", 4, 0, 4))
	if i := c.Runs[0].Isolation; i.WorstMS != 5000 || i.P99MS != 5000 || i.MaxIdealMS != 2000 || i.Beyond != 1 {
		t.Errorf("default: %+v", i)
	}
	if c.Runs[1].Isolation != nil || c.Runs[2].Isolation.WorstMS != report.Infinite {
		t.Errorf("ncdrf: %+v, aalo: %+v", c.Runs[1].Isolation, c.Runs[2].Isolation)
	}
	if err := c.Err(); err == nil || !strings.HasPrefix(err.Error(), "aalo: 1 of 3") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyRunsOfOneWorkloadCompare(t *testing.T) {
	if _, err := New([]*report.Report{ran("default", 1), ran("fair", 1, 2)}, []string{"a", "b"}); err == nil {
		t.Error("no error")
	}
	if c := compared(t, ran("fair", 1), ran("fair", 2)); c.Runs[1].Label != "fair (b)" {
		t.Errorf("label %q", c.Runs[1].Label)
	}
}

func TestARunWithNoAuditBrokeNothing(t *testing.T) {
	plain := ran("tcp-cubic", 2)
	plain.Promises = nil
	c := compared(t, ran("default", 1), plain)
	out := new(strings.Builder)
	c.Print(out)
	if err := c.WriteHTML(out); err != nil || strings.Contains(out.String(), "BROKEN") || !strings.Contains(out.String(), "held") {
		t.Errorf("%v:\n%s", err, out)
	}
}

func TestPicturesAreWholeAndSelfContained(t *testing.T) {
	bare := ran("fair", 1, 2, 3)
	bare.Outcomes = nil
	c := compared(t, ran("default", 9, 0, 5), ran("ncdrf", 4, 4, 4), bare)
	var page, picture strings.Builder
	if err := c.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	if err := c.WriteSVG(&picture); err != nil {
		t.Fatal(err)
	}
	for _, bad := range []string{"NaN", "Inf", "<ads>", "src=", "ZgotmplZ"} {
		if strings.Contains(page.String()+picture.String(), bad) {
			t.Errorf("the output has %q", bad)
		}
	}
	if got := strings.Count(page.String(), "<svg"); got != 7 {
		t.Errorf("the page has %d charts", got)
	}
	decoder := xml.NewDecoder(strings.NewReader(picture.String()))
	var err error
	for err == nil {
		_, err = decoder.Token()
	}
	if err != io.EOF {
		t.Errorf("the picture is not XML: %v", err)
	}
}
