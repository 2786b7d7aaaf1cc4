package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestTimesAreReadAsPeopleWriteThem(t *testing.T) {
	now := time.Date(2027, 1, 31, 14, 2, 0, 0, time.FixedZone("east", 3600))
	show := func(at *timestamppb.Timestamp) string { return at.AsTime().In(now.Location()).Format("Jan 2 15:04:05") }
	for given, want := range map[[2]string]string{
		{"13:55", "14:05"}:                  "Jan 31 13:55:00, Jan 31 14:05:00",
		{"15:00", "16:00:30"}:               "Jan 30 15:00:00, Jan 30 16:00:30",
		{"23:00", "1:00"}:                   "Jan 30 23:00:00, Jan 31 01:00:00",
		{"3d", "90m"}:                       "Jan 28 14:02:00, Jan 31 12:32:00",
		{"2027-01-02", "2027-01-02 09:30"}:  "Jan 2 00:00:00, Jan 2 09:30:00",
		{"2027-01-02T09:30:00Z", "0s"}:      "Jan 2 10:30:00, Jan 31 14:02:00",
		{"1h", "2h"}:                        "",
		{"-1h", "0s"}:                       "",
		{"14", "0s"}:                        "",
		{"yesterday", "0s"}:                 "",
		{"2027-02-30", "0s"}:                "",
		{"2027-01-02T09:30+01:00", "25:00"}: "",
	} {
		got := ""
		if f, err := (&recordFlags{since: given[0], until: given[1]}).filter("", now); err == nil {
			got = show(f.Since) + ", " + show(f.Until)
		}
		if got != want {
			t.Errorf("%q gives %q, want %q", given, got, want)
		}
	}
}

func TestAnAnswersIDsAndStatesAreWrittenAsTheClientsAre(t *testing.T) {
	for want, answer := range map[string]*apiv1.SearchResponse{
		`"id":8000000000000001,"tenant":"","name":"\"id\":\"7\" STATE_X","state":"complete"`: {
			Coflows: []*apiv1.Coflow{{Id: 8000000000000001, Name: `"id":"7" STATE_X`, State: apiv1.State_STATE_COMPLETE}},
		},
		`"service_bytes":-1,"inherited_bytes":0,"registered_at":"1970-01-01T00:00:00Z"`: {
			Inferred: []*apiv1.Coflow{{ServiceBytes: -1, RegisteredAt: new(timestamppb.Timestamp)}},
		},
		`{"coflows":[],"next":"5","hosts":["STATE_X"]`: {Next: 5, Hosts: []string{"STATE_X"}},
	} {
		if got, err := apiJSON(answer); err != nil || !strings.Contains(string(got), want) || !json.Valid(got) {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	}
	if got, _ := apiJSON(&apiv1.Rack{Up: apiv1.UplinkState_UPLINK_STATE_FULL}); !strings.Contains(string(got), `"up":"full"`) {
		t.Errorf("got %s", got)
	}
}
