package cli

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// An identityTest is a cluster, and files for the tokens with which commands call it.
type identityTest struct {
	*testing.T
	*coordinatortest.Cluster
}

func (t identityTest) file(content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// expect runs a command with a token, and returns its standard output.
func (t identityTest) expect(token, line string, code int, says string) string {
	t.Helper()
	var out, errs bytes.Buffer
	got := Run(t.Context(), append(strings.Fields(line), "--config", t.File(), "--token-file", t.file([]byte(token))), nil, &out, &errs)
	if got != code || !strings.Contains(out.String()+errs.String(), says) {
		t.Errorf("%q exited with %d, and said:\n%s%swant %d and %q", line, got, &out, &errs, code, says)
	}
	return strings.TrimSpace(out.String())
}

func (t identityTest) admin(line, says string) string {
	t.Helper()
	return t.expect(t.Secrets.AdminToken, line, exitOK, says)
}

type claims = map[string]any

func signJWT(t *testing.T, algorithm jose.SignatureAlgorithm, key any, layers ...claims) string {
	all := claims{"aud": "shufflefair", "sub": "someone", "exp": time.Now().Add(time.Hour).Unix()}
	for _, layer := range layers {
		maps.Copy(all, layer)
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, nil)
	if err != nil {
		t.Fatal(err)
	}
	token, err := jwt.Signed(signer).Claims(all).Serialize()
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func keySet(public any) []byte {
	text, _ := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public}}})
	return text
}

func TestATokenExpires(t *testing.T) {
	t.Parallel()
	c := identityTest{t, coordinatortest.New(t, 1)}
	lasting := c.admin("token create --tenant ads --valid-for 1h", "")
	brief := c.admin("token create --admin --valid-for 1s", "")
	c.admin("token list", time.Now().Add(time.Hour).UTC().Format("2006-"))
	c.expect(c.Secrets.AdminToken, "token create --admin --valid-for -1s", exitUsage, "negative")
	c.expect(c.Secrets.AdminToken, "token create --admin --valid-for 1ms", exitUsage, "at least 1s")
	time.Sleep(2100 * time.Millisecond)
	if err := errors.Join(c.Stop(0), c.Restart(0)); err != nil {
		t.Fatal(err)
	}
	c.expect(lasting, "register a", exitOK, "is active")
	c.expect(brief, "list", exitFailed, "the token expired at")
	c.admin("token create --admin", "")
	c.expect(brief, "list", exitFailed, "unknown or has been revoked")
	if n := strings.Count(c.admin("token list", ""), "admin"); n != 2 {
		t.Errorf("%d administrators' tokens are kept, want the two that last", n)
	}
}

func TestJWTsOfAnOpenIDProvider(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := identityTest{t, coordinatortest.New(t, 3)}
	first, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	second, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	var published atomic.Pointer[ecdsa.PrivateKey]
	var fetches atomic.Int64
	published.Store(first)
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/keys" {
			fetches.Add(1)
			_, _ = w.Write(keySet(published.Load().Public()))
		} else {
			fmt.Fprintf(w, `{"issuer": "https://%[1]s", "jwks_uri": "https://%[1]s/keys"}`, r.Host)
		}
	}))
	defer provider.Close()
	set := "issuer set sso --audience shufflefair --admin groups=platform --tenant ads:groups=growth --tenant search:email=sam@example.com --url " + provider.URL
	c.expect(c.Secrets.AdminToken, set, exitUsage, "certificate")
	c.admin(set+" --issuer-ca "+c.file(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw})), "tenant ads")

	own := claims{"iss": provider.URL, "groups": []string{"everyone", "growth"}}
	signed := func(differences claims) string { return signJWT(t, jose.ES256, first, own, differences) }
	tenant := signed(nil)
	admin := signed(claims{"groups": "platform"})
	c.expect(tenant, "register a --json", exitOK, `"tenant": "ads"`)
	c.expect(tenant, "issuer list", exitFailed, "administrator's token")
	c.expect(admin, "issuer list", exitOK, "groups=growth")
	c.expect(signed(claims{"groups": nil, "email": "sam@example.com"}), "register b --json", exitOK, `"tenant": "search"`)

	parts := strings.Split(admin, ".")
	for says, token := range map[string]string{
		"has expired":                signed(claims{"exp": time.Now().Add(-time.Second).Unix()}),
		"has no expiry":              signed(claims{"exp": nil}),
		"not valid yet":              signed(claims{"nbf": time.Now().Add(time.Hour).Unix()}),
		`for the audience "payroll"`: signed(claims{"aud": "payroll"}),
		`no issuer "https://other"`:  signed(claims{"iss": "https://other"}),
		"no rule":                    signed(claims{"groups": "growth-hackers"}),
		"admits subject":             signed(claims{"groups": nil, "email": "sam@example.com", "email_verified": false}),
		"no key of its issuer":       parts[0] + "." + parts[1] + "." + strings.Split(tenant, ".")[2],
		"is no JWT":                  base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".",
		"not signed with a public":   signJWT(t, jose.HS256, keySet(first.Public()), own),
	} {
		c.expect(token, "list", exitFailed, says)
	}

	began := time.Now()
	before := fetches.Load()
	var forging sync.WaitGroup
	for range 30 {
		forging.Go(func() { c.expect(signJWT(t, jose.ES256, second, own), "list", exitFailed, "no key") })
	}
	forging.Wait()
	if n := fetches.Load() - before; n > 3*int64(2+time.Since(began)/(2*time.Second)) {
		t.Errorf("forged tokens had the keys fetched %d times in %v", n, time.Since(began))
	}

	// A client that reads its token afresh outlives a change of keys, and then the provider itself.
	var current atomic.Pointer[string]
	current.Store(&tenant)
	job, err := client.New(client.Config{Coordinators: c.APIAddresses(), CA: c.Authority.PEM(), CurrentToken: func() string { return *current.Load() }})
	if err != nil {
		t.Fatal(err)
	}
	defer job.Close()
	register := func() {
		t.Helper()
		if _, err := job.Register(t.Context(), client.Registration{}); err != nil {
			t.Error(err)
		}
	}
	register()
	published.Store(second)
	current.Store(new(signJWT(t, jose.ES256, second, own)))
	register()
	c.expect(tenant, "list", exitFailed, "no key")
	provider.Close()
	c.expect(tenant, "list", exitFailed, "no key")
	register()

	c.admin("issuer remove sso", "Removed")
	c.expect(*current.Load(), "list", exitFailed, "trusts no issuer")
	if strings.Contains(c.Cluster.Log(), parts[1]) {
		t.Error("a JWT is in the log")
	}
}

func TestJWTsOfKubernetesServiceAccounts(t *testing.T) {
	t.Parallel()
	const cluster = "https://kubernetes.default.svc.cluster.local"
	c := identityTest{t, coordinatortest.New(t, 1)}
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	c.admin("issuer set k8s --audience shufflefair --tenant ads:sub=system:serviceaccount:ads:* --url "+cluster+" --keys "+c.file(keySet(key.Public())), "k8s")
	account := func(name string) string {
		return signJWT(t, jose.RS256, key, claims{"iss": cluster, "aud": []string{"shufflefair"}, "sub": "system:serviceaccount:" + name})
	}
	if err := errors.Join(c.Stop(0), c.Restart(0)); err != nil {
		t.Fatal(err)
	}
	c.expect(account("ads:spark"), "list", exitOK, "")
	c.expect(account("ads-evil:spark"), "list", exitFailed, "no rule")
	c.admin("tenant remove ads", "")
	c.expect(account("ads:spark"), "list", exitFailed, "tenant has been removed")
}
