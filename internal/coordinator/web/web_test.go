package web_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/web"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/sample"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	os.Exit(m.Run())
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A tab fails its test at any script error, and at anything that the page's policy has had to block.
type tab struct {
	*testing.T
	ctx context.Context
}

func newTab(t *testing.T) tab {
	testenv.Need(t, "chromium")
	path, err := exec.LookPath("chromium")
	check(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path),
		chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(time.Minute), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1360, 900))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	check(b.T, chromedp.Do(b.ctx, steps...))
}

func evaluate[T any](b tab, expression string) T {
	b.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	check(b.T, err)
	return value
}

func (b tab) open(url string) {
	b.do(chromedp.Navigate(url))
	evaluate[bool](b, `window.faults = [];
		for (const kind of ['error', 'unhandledrejection', 'securitypolicyviolation']) addEventListener(kind, e => faults.push(kind + ': ' + (e.message ?? e.reason ?? e.blockedURI)));
		true`)
}

func (b tab) text() string { return evaluate[string](b, "document.body.innerText") }

func (b tab) await(condition string) {
	b.Helper()
	for deadline := time.Now().Add(time.Minute); !evaluate[bool](b, "Boolean("+condition+")"); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("gave up waiting for %s, on this page:\n%s", condition, b.text())
		}
	}
	if faults := evaluate[[]string](b, `faults.concat(performance.getEntriesByType('resource').map(r => r.name).filter(url => !url.startsWith(location.origin)))`); len(faults) > 0 {
		b.Fatalf("the page has faults, or has loaded from elsewhere: %q", faults)
	}
}

func (b tab) awaitText(text string) {
	b.Helper()
	b.await(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

func (b tab) enter(form, text string) { b.do(chromedp.SendKeys("#"+form+" input", text+"\r")) }

// screenshot saves the page if $SHUFFLEFAIR_SCREENSHOTS names a directory.
func (b tab) screenshot(name string) {
	if dir := os.Getenv("SHUFFLEFAIR_SCREENSHOTS"); dir != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		check(b.T, err)
		check(b.T, os.WriteFile(filepath.Join(dir, name+".png"), image, 0o644))
	}
}

// fitsAPhone wants nothing on the page to reach beyond 390 pixels, or to be cut off by what holds it.
func (b tab) fitsAPhone(name string) {
	b.Helper()
	b.do(chromedp.EmulateViewport(390, 844))
	b.await(`innerWidth == 390 && document.documentElement.scrollWidth <= 390 && [...document.querySelectorAll('header *, main *')].every(e =>
		e.getBoundingClientRect().right <= 390 && (!e.matches('.card, .tile, .scroll, td') || e.scrollWidth <= e.clientWidth + 1))`)
	b.screenshot(name + "-phone")
	b.do(chromedp.EmulateViewport(1360, 900))
}

func TestTheDashboardOfARunningCluster(t *testing.T) {
	testenv.Long(t)
	b := newTab(t)
	capacity := 10 * coflow.Mbps
	c := cluster.ForTest(t, cluster.Options{Hosts: 4, Capacity: capacity, Settings: sample.Settings(capacity), Tenants: sample.Tenants()})
	var playing sync.WaitGroup
	defer playing.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	const hostile = `<img src=x onerror=alert(1)>`
	own, err := c.Client("etl", 0).Register(ctx, client.Registration{Name: hostile})
	check(t, err)
	foreign, err := c.Client("reports", 0).Register(ctx, client.Registration{Name: "takeover-plans"})
	check(t, err)
	leader, err := c.Leader(ctx)
	check(t, err)
	follower := (leader + 1) % 3

	b.open("https://" + c.Config.Coordinators[follower].API)
	b.awaitText("Sign in")
	b.enter("signin", "guess")
	b.awaitText("the token is unknown")

	b.enter("signin", c.Secrets.TenantTokens["etl"])
	b.awaitText(hostile)
	if text := b.text(); strings.Contains(text, "takeover") || strings.Contains(text, "reports") || !strings.Contains(text, "as etl") {
		t.Errorf("a tenant was shown:\n%s", text)
	}
	b.do(chromedp.Click(fmt.Sprintf(`a[href="#coflow=%d"]`, own.ID)))
	b.awaitText("has no flow open yet")
	b.enter("find", fmt.Sprint(foreign.ID))
	b.awaitText("you have no coflow")

	b.enter("find", "A") // which both names have
	b.await(fmt.Sprintf("document.querySelector('#found')?.innerText.includes(%q)", hostile))
	if text := b.text(); strings.Contains(text, "takeover") || strings.Contains(text, "reports") {
		t.Errorf("a tenant found:\n%s", text)
	}
	b.enter("find", fmt.Sprint(foreign.ID))
	b.awaitText("you have no coflow")

	b.do(chromedp.Click("#leave"))
	b.enter("signin", c.Secrets.AdminToken)
	b.awaitText("takeover-plans")
	b.do(chromedp.Click(".brand"))
	playing.Go(func() { sample.Play(ctx, c) })
	b.await(`document.querySelectorAll('#slowdowns circle').length > 10 && document.querySelector('#ingress :is(.heat-3, .heat-4, .heat-5)') &&
		document.querySelectorAll('#shares .tick').length == 3 && [...document.querySelectorAll('#queues rect')].slice(5).some(r => r.height.baseVal.value > 0)`)
	b.await(`document.querySelectorAll('#waiting-tenants td:first-child').length >= 2 && document.querySelectorAll('#waiting-queries a').length > 3`)
	b.screenshot("overview")
	b.await(`(link => link && (location.hash = link.hash))(document.querySelector('#waiting-queries a'))`)
	b.awaitText("Where the time went")
	b.screenshot("query")
	b.fitsAPhone("query")
	b.do(chromedp.Click(`#tabs a[href="#queries="]`))
	b.awaitText("Longest waits")
	b.screenshot("queries")
	b.await(`(link => link && (location.hash = link.hash))(document.querySelector('#sums a[href^="#coflow="]'))`)
	b.await(`/Waited for the network.*Where its time went/s.test(document.querySelector('#coflow').innerText)`)
	b.screenshot("ended")
	b.do(chromedp.Click(".brand"))
	b.awaitText("Queries by network wait")
	// So early, the very largest can be a short shuffle, which would end before it is explained.
	b.await(`(link => link && (location.hash = link.hash))([...document.querySelectorAll('#largest a')].findLast(a => a.innerText.startsWith('nightly')))`)
	b.awaitText("where 0 goes first")
	b.screenshot("coflow")
	b.fitsAPhone("coflow")
	evaluate[string](b, "location.hash = 'host=h0'")
	b.await(`document.querySelector('#host td a') && document.querySelector('#host path')?.getAttribute('d')`)
	b.fitsAPhone("host")
	for h := range 4 {
		page, err := c.Client("etl", 0).Insight().GetHost(ctx, &apiv1.GetHostRequest{Name: cluster.HostName(h)})
		check(t, err)
		if slices.ContainsFunc(page.Coflows, func(cf *apiv1.ActiveCoflow) bool { return cf.Tenant != "etl" }) {
			t.Errorf("a tenant was shown %v", page.Coflows)
		}
	}
	b.do(chromedp.Click(`#tabs a[href="#history"]`))
	b.await(`document.querySelectorAll('#history path[d^=M]').length >= 4`)

	b.do(chromedp.Click(".brand"))
	_, err = c.Inject(ctx, fault.KillAgent, 3)
	check(t, err)
	b.await(`document.querySelector('#egress .silent')?.innerText.startsWith('h3')`)
	for m := range 3 {
		if m != follower {
			process, _ := os.FindProcess(c.MemberPID(m))
			check(t, process.Signal(syscall.SIGSTOP))
			defer process.Signal(syscall.SIGCONT)
		}
	}
	b.awaitText("No leader")
	b.screenshot("no-leader")
}

// A largeCluster makes up what the leader of 2,000 hosts would say.
type largeCluster struct{ apiv1.InsightServiceClient }

func (largeCluster) GetOverview(context.Context, *apiv1.GetOverviewRequest) (*apiv1.GetOverviewResponse, error) {
	o := &apiv1.GetOverviewResponse{Cluster: "large", Leader: "c0", Term: 1, Settings: &apiv1.Settings{Policy: new("default"), Slice: new(0.1)}}
	draw := rand.New(rand.NewPCG(1, 1))
	for h := range 2000 {
		host := &apiv1.HostLoad{Name: fmt.Sprint("h", h), Live: h != 1234, AtFloor: h/10 == 70, CapacityMbps: 25_000, Egress: draw.Uint32N(50), Ingress: draw.Uint32N(50)}
		if h/200 == 4 {
			host.Ingress += 50
		}
		o.Hosts = append(o.Hosts, host)
	}
	o.Hosts[1999].Ingress = 100
	o.Coflows, o.InferredCoflows = &apiv1.Counts{Active: 300}, 21
	o.Racks = []*apiv1.Rack{
		{Name: "r0", UplinkMbps: 100, UpMbps: 70, Up: apiv1.UplinkState_UPLINK_STATE_CLEAR},
		{Name: "r1", UplinkMbps: 100, DownMbps: 50, Down: apiv1.UplinkState_UPLINK_STATE_CONGESTED},
		{Name: "r2", UplinkMbps: 100, UpMbps: 90, Up: apiv1.UplinkState_UPLINK_STATE_FULL},
	}
	o.CongestedPaths = []*apiv1.CongestedPath{{From: "h1", To: "h2", DelaySeconds: 0.004}}
	for t := range 40 {
		o.Shares = append(o.Shares, &apiv1.TenantShare{Tenant: fmt.Sprint("team-", t), Weight: 1, ReceivedBytes: 1e12 * float64(40-t), GuaranteedBytes: 2e12})
	}
	return o, nil
}

func (largeCluster) GetHistory(context.Context, *apiv1.GetHistoryRequest) (*apiv1.GetHistoryResponse, error) {
	h := new(apiv1.GetHistoryResponse)
	draw := rand.New(rand.NewPCG(1, 1))
	for ago := uint32(3600); ago > 0; ago -= 10 {
		if ago/100 != 20 {
			h.Samples = append(h.Samples, &apiv1.Sample{
				SecondsAgo: ago, Mbps: 2e7 + 5e6*draw.Float64(), Active: 2500 + draw.Uint32N(500), SmallP50: 1.3, SmallP99: 2 + draw.Float64(), HostsSilent: 1,
			})
		}
	}
	return h, nil
}

const longName = "spark/the-nightly-report-of-all-regions/application_1736040000_0042-9f3a11c2/alice/query-17"

func (largeCluster) SumRecords(_ context.Context, request *apiv1.SumRecordsRequest) (*apiv1.SumRecordsResponse, error) {
	spent := func(waited float64) *apiv1.Spent {
		return &apiv1.Spent{Coflows: 9, Seconds: 900, WaitedSeconds: waited, Ahead: []*apiv1.TenantAhead{{Tenant: "team-0", Seconds: waited / 2}}}
	}
	sum := &apiv1.SumRecordsResponse{Total: spent(400), MayLack: "This may lack coflows."}
	if request.GetFilter().GetApplication() == "join" { // A cap has held it.
		sum.Total.Ahead[0].Seconds = 16
	}
	for t := range 40 {
		tenant := fmt.Sprint("team-", t)
		sum.Tenants = append(sum.Tenants, &apiv1.RecordGroup{Tenant: tenant, Spent: spent(400 / float64(1+t))})
		sum.Queries = append(sum.Queries, &apiv1.RecordGroup{Tenant: tenant, Query: longName, Spent: spent(40 / float64(1+t))})
	}
	return sum, nil
}

func (largeCluster) ListRecords(context.Context, *apiv1.ListRecordsRequest) (*apiv1.ListRecordsResponse, error) {
	now, spent := timestamppb.Now(), &apiv1.Spent{Coflows: 1}
	return &apiv1.ListRecordsResponse{Records: []*apiv1.Record{
		{Id: 1, Name: "alice on 7337", Inferred: true, State: apiv1.State_STATE_UNVERIFIED, BeganAt: now, EndedAt: now, Spent: spent},
		{Id: 2, Name: "sealed", State: apiv1.State_STATE_UNVERIFIED, BeganAt: now, EndedAt: now, Spent: spent},
	}}, nil
}

func TestThePageLeadsWithWaitsAndTellsThemTruly(t *testing.T) {
	b := newTab(t)
	b.open(newRelay(t).URL)
	b.awaitText("This may lack coflows.")
	b.await(`document.querySelector('#overview > *').contains(document.querySelector('#waiting-tenants td'))`)
	widths := `[...document.querySelectorAll('%s .bar > :first-child')].map(bar => bar.getBoundingClientRect().width)`
	for _, table := range []string{"#waiting-tenants", "#waiting-queries", "#shares"} { // In each, the most is 40 times the least.
		b.await(fmt.Sprintf(widths+".length == 40", table))
		got := evaluate[[]float64](b, fmt.Sprintf(widths, table))
		if math.Abs(slices.Max(got)/slices.Min(got)-40) > 1 {
			t.Errorf("the bars of %s are %v long", table, got)
		}
	}
	b.await(`(name => {
		const cell = name.getBoundingClientRect(), text = name.firstChild.getBoundingClientRect();
		return text.left < cell.left && Math.abs(text.right - cell.right) < 1 })(document.querySelector('#waiting-queries .name'))`)
	b.do(chromedp.Click("#waiting-queries a"))
	b.await(`/alice on 7337 \(inferred\)\s+–\s+ended.*sealed\s+–\s+unverified/s.test(document.querySelector('#sums').innerText)`)
	b.await(fmt.Sprintf(`document.querySelector('#choice input').value == %q`, longName))
	b.fitsAPhone("queries")

	// ZB1. The box has the focus as the address changes.
	evaluate[string](b, `document.querySelector('#choice input').focus(), location.hash = 'queries=join'`)
	b.await(`document.querySelector('#choice input').value == 'join'`)
	// ZB3
	b.await(`/Most behind\s+–/i.test(document.querySelector('#sums .tiles').innerText)`)
}

func newRelay(t *testing.T) *web.Relay {
	relay, err := web.NewRelay("127.0.0.1:0", largeCluster{})
	check(t, err)
	t.Cleanup(func() { _ = relay.Close() })
	return relay
}

func TestTwoThousandHostsStayReadable(t *testing.T) {
	testenv.Long(t)
	b := newTab(t)
	relay := newRelay(t)
	b.open(relay.URL)
	b.awaitText("Silent: h1234. At the floor: h700, h701, h702, h703, h704, h705, and 4 more. Fullest: h1999 ingress, ")
	b.await(`!location.href.includes('key') && document.querySelector('#shares td').innerText == 'team-39'`)
	b.awaitText("This may lack coflows.")
	evaluate[bool](b, `document.querySelector('#maps').scrollIntoView(), true`)
	b.await(`document.querySelectorAll('.map i').length == 4000 && [...document.querySelectorAll('.map i')].every(cell => {
		const box = cell.getBoundingClientRect();
		return box.width >= 6 && box.height >= 6 && box.top >= 0 && box.bottom <= innerHeight && box.right <= innerWidth })`)
	at := evaluate[[]float64](b, `(box => [box.x + 3, box.y + 3])(document.querySelector('#ingress').lastChild.getBoundingClientRect())`)
	b.do(chromedp.MouseClickXY(at[0], at[1]))
	b.awaitText("h1999 ingress: 100% of 25 Gbps")
	b.await(`/r2 is full.*r1 is congested.*r0/s.test(document.querySelector('#racks').innerText)`)
	b.await(`/h1\s+h2\s+4 ms/.test(document.querySelector('#paths').innerText)`)
	b.await(`/321\s+21 inferred/.test(document.querySelector('#figures').innerText)`)
	b.screenshot("large")
	b.fitsAPhone("large")
	b.do(chromedp.Click(`#tabs a[href="#history"]`))
	b.await(`document.querySelector('#history path')?.getAttribute('d').match(/M/g).length == 2`) // the gap breaks the line
	b.awaitText("40 Tbps")
	b.screenshot("history")
	b.fitsAPhone("history")

	check(t, relay.Close())
	b.awaitText("out of date")
}

// The coordinator is real, and knows 2,000 hosts that do not run.
func TestAnyOfThreeThousandCoflowsCanBeFound(t *testing.T) {
	b := newTab(t)
	c := cluster.ForTest(t, cluster.Options{Hosts: 2000, NoAgents: true, Members: 1, Tenants: sample.Tenants()})
	var registering errgroup.Group
	registering.SetLimit(64)
	tenants := sample.Tenants()
	for i := range 3000 {
		r := client.Registration{Tenant: tenants[i%len(tenants)].Name, Name: fmt.Sprintf("application_1736040000_0042-Stage-%04d", i)}
		registering.Go(func() error {
			_, err := c.Admin.Register(t.Context(), r)
			return err
		})
	}
	check(t, registering.Wait())
	relay, err := web.NewRelay("127.0.0.1:0", c.Admin.Insight())
	check(t, err)
	defer relay.Close()
	rows := func(n int) { b.await(fmt.Sprint(`document.querySelectorAll('#found td:first-child').length == `, n)) }

	b.open(relay.URL)
	b.awaitText("3,000")
	b.do(chromedp.Click(`#tabs a[href="#coflows="]`))
	rows(50)
	b.screenshot("coflows")
	b.fitsAPhone("coflows")
	b.do(chromedp.SendKeys("#filters input", "stage-12"))
	b.await(`location.hash == '#coflows=stage-12' && [...document.querySelectorAll('#found a')].every(a => a.innerText.includes('Stage-12'))`)
	b.await(`(link => link && (location.hash = link.hash))(document.querySelector('#pages a'))`)
	b.await(`document.querySelector('#pages').innerText.trim() == 'Newest'`)
	rows(50)
	evaluate[string](b, fmt.Sprintf("location.hash = 'coflows=stage-120&tenant=%s'", tenants[0].Name))
	rows((10 + len(tenants) - 1) / len(tenants))
	evaluate[string](b, "location.hash = 'coflows=&state=failed'")
	b.awaitText("No coflow matches")

	b.enter("find", "h1999")
	b.await(`(link => link && (location.hash = link.hash))(document.querySelector('#matches a'))`)
	b.awaitText("its agent does not report")
}

func TestTheRelayNeedsItsKeyAndLoopback(t *testing.T) {
	base, key, _ := strings.Cut(newRelay(t).URL, "/#key=")
	for given, want := range map[string]connect.Code{"": connect.CodeUnauthenticated, key[1:]: connect.CodeUnauthenticated, key: 0} {
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Authorization", "Bearer "+given)
		_, err := apiv1.NewInsightServiceClient(http.DefaultClient, base).GetOverview(ctx, &apiv1.GetOverviewRequest{})
		if (err == nil) != (want == 0) || err != nil && connect.CodeOf(err) != want {
			t.Errorf("with the key %q: %v", given, err)
		}
	}
	if _, err := web.NewRelay(":0", largeCluster{}); err == nil {
		t.Error("it listens on every interface")
	}
}
