// Package kube reads one node's labels and pods from the Kubernetes API. The reasons are in journal/decisions/pods.md.
package kube

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// serviceAccount is where Kubernetes mounts a pod's credentials.
const serviceAccount = "/var/run/secrets/kubernetes.io/serviceaccount"

const answerTimeout = 30 * time.Second

// A Client calls the API with a service account's token.
type Client struct {
	server    string
	tokenFile string // The kubelet replaces the token before it expires.
	http      *http.Client
}

// InCluster returns the client of the pod in which this process runs.
func InCluster() (*Client, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" {
		return nil, errors.New("this is not a pod of Kubernetes: KUBERNETES_SERVICE_HOST is not set")
	}
	return New(net.JoinHostPort(host, port), serviceAccount)
}

// New takes the credentials from the files ca.crt and token in a directory.
func New(server, dir string) (*Client, error) {
	authority, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
	if err != nil {
		return nil, fmt.Errorf("the pod needs a service account's token: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority) // Each call fails if it holds no certificate.
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true, ResponseHeaderTimeout: answerTimeout}
	return &Client{server, filepath.Join(dir, "token"), &http.Client{Transport: transport}}, nil
}

// get hands the body of a good answer to read.
func (c *Client) get(ctx context.Context, path string, query url.Values, read func(*json.Decoder) error) error {
	token, err := os.ReadFile(c.tokenFile)
	if err != nil {
		return err
	}
	address := url.URL{Scheme: "https", Host: c.server, Path: path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	answer, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		var status struct{ Message string }
		_ = json.NewDecoder(io.LimitReader(answer.Body, 4096)).Decode(&status) // The code says enough without it.
		return fmt.Errorf("the Kubernetes API answers %s: %s", answer.Status, status.Message)
	}
	return read(json.NewDecoder(answer.Body))
}

// NodeLabels returns a node's labels.
func (c *Client) NodeLabels(ctx context.Context, node string) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var found struct{ Metadata metadata }
	err := c.get(ctx, "/api/v1/nodes/"+node, nil, func(body *json.Decoder) error { return body.Decode(&found) })
	return found.Metadata.Labels, err
}
