package kube

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func serve(t *testing.T, api http.HandlerFunc) *Client {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer secret" {
			t.Errorf("the call has the headers %v", r.Header)
		}
		api(w, r)
	}))
	t.Cleanup(server.Close)
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, "ca.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)
	os.WriteFile(filepath.Join(dir, "token"), []byte("secret\n"), 0o600)
	c, err := New(server.Listener.Addr().String(), dir)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func podText(name string, second int, phase string) string {
	return fmt.Sprintf(`{"metadata": {"name": %[1]q, "uid": %[1]q, "creationTimestamp": "2027-01-01T00:00:%02dZ"},
		"status": {"phase": %q, "podIPs": [{"ip": "10.0.0.1"}]}}`, name, second, phase)
}

func TestAnAddressBelongsToTheNewestPodThatHasNotEnded(t *testing.T) {
	c := serve(t, func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		switch {
		case query.Get("fieldSelector") != "spec.nodeName=n1":
			t.Errorf("the call asks for %v", query)
		case !query.Has("watch"):
			fmt.Fprintf(w, `{"metadata": {"resourceVersion": "7"}, "items": [%s]}`, podText("old", 1, "Running"))
		case query.Get("resourceVersion") == "7":
			for _, event := range [][2]string{
				{"ADDED", podText("new", 2, "Running")},
				{"MODIFIED", podText("old", 1, "Running")},
				{"DELETED", podText("old", 1, "Running")},
				{"MODIFIED", podText("new", 2, "Succeeded")},
				{"ERROR", `{"kind": "Status", "status": "Failure", "code": 410}`},
			} {
				fmt.Fprintf(w, `{"type": %q, "object": %s}`, event[0], event[1])
			}
		}
	})
	var holders []string
	err := c.FollowPods(t.Context(), "n1", func(pods map[netip.Addr]Pod) { holders = append(holders, pods[netip.MustParseAddr("10.0.0.1")].Name) })
	if want := []string{"old", "new", "new", "new", ""}; err != nil || !slices.Equal(holders, want) {
		t.Errorf("the address was held by %q (%v), want %q", holders, err, want)
	}
}

func TestARefusalSaysWhy(t *testing.T) {
	c := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"message": "nodes is forbidden"}`, http.StatusForbidden)
	})
	if _, err := c.NodeLabels(t.Context(), "n1"); err == nil || !strings.Contains(err.Error(), "nodes is forbidden") {
		t.Errorf("got %v", err)
	}
}
