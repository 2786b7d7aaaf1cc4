package cli

import (
	"strings"
	"testing"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestUsageExportsNamesAsText(t *testing.T) {
	var out strings.Builder
	err := writeUsageCSV(&out, []*apiv1.UsageRow{{Day: "2027-01-08", Tenant: "ads", Application: `=1+1,"x"`, Bytes: 7}})
	if want := "day,tenant,application,bytes\n2027-01-08,ads,\"'=1+1,\"\"x\"\"\",7\n"; err != nil || out.String() != want {
		t.Errorf("got %q and %v, want %q", out.String(), err, want)
	}
}

// OG5
func TestNoSemicolonBeginsAFormulaInTheExport(t *testing.T) {
	var out strings.Builder
	err := writeUsageCSV(&out, []*apiv1.UsageRow{{Application: "a-b;c;=1+1; @x"}})
	if want := ",a-b;c;'=1+1;' @x,"; err != nil || !strings.Contains(out.String(), want) {
		t.Errorf("got %q and %v, want %q", out.String(), err, want)
	}
}
