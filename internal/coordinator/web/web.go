// Package web is the dashboard. The page holds no data and needs no token: it asks the InsightService, with the token
// that its user gives it, and so shows exactly what that token may see.
//
// The reasons are in journal/decisions/seeing-it.md.
package web

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

//go:embed page
var embedded embed.FS

// policy has the browser refuse anything from elsewhere, and any script that a coflow's name might smuggle in.
const policy = "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'; require-trusted-types-for 'script'"

// Mount serves the page at the root.
func Mount(mux *http.ServeMux) {
	page, _ := fs.Sub(embedded, "page")
	files, _ := fs.Glob(page, "*")
	for _, name := range append(files, "{$}") {
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			http.FileServerFS(page).ServeHTTP(w, r)
		})
	}
}

// Profiles serves Go's profiles under /debug/pprof/, to anyone who gets that far.
func Profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// A Relay serves the dashboard on loopback, for a browser that does not trust the cluster's authority. It passes on
// only calls that bear its own key, so the token stays out of the browser and other users of the machine get nothing.
type Relay struct {
	URL    string // with the key
	server *http.Server
}

// NewRelay starts to serve what a client of the cluster can see.
func NewRelay(address string, cluster apiv1.InsightServiceClient) (*Relay, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return nil, errors.Join(fmt.Errorf("%s would carry the dashboard unencrypted: bind 127.0.0.1", address), listener.Close())
	}
	key := rand.Text()
	mux := http.NewServeMux()
	check := func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if subtle.ConstantTimeCompare([]byte(request.Header().Get("Authorization")), []byte("Bearer "+key)) == 0 {
				return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("open the whole address that the command printed"))
			}
			return next(ctx, request)
		}
	}
	mux.Handle(apiv1.NewInsightServiceHandler(cluster, connect.WithReadMaxBytes(1<<10), connect.WithInterceptors(connect.UnaryInterceptorFunc(check))))
	Mount(mux)
	r := &Relay{fmt.Sprintf("http://%v/#key=%s", listener.Addr(), key), &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}}
	go r.server.Serve(listener)
	return r, nil
}

// Close stops the relay.
func (r *Relay) Close() error { return r.server.Close() }
