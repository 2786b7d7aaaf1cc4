package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/shufflefair/shufflefair/"

// layers runs from the top down. A package may import those beside it and below it.
// An entry covers its subdirectories, except those that have an entry of their own.
var layers = [][]string{
	{"cmd", "test", "tools"},
	{"internal/ops/cli"},
	{"internal/lab", "internal/ops/doctor"},
	{"internal/ops/metrics"},
	{"internal/coordinator", "internal/agent"},
	{"client", "internal/coordinator/web", "internal/coordinator/explain"},
	{"internal/consensus/replica", "internal/net/control", "internal/net/rpc", "internal/net/stream", "internal/auth/issuer", "internal/ops/config"},
	{"internal/consensus", "internal/coordinator/history", "internal/auth/trust", "internal/net/sock", "internal/net/connlimit", "internal/net/budget", "internal/net/kube", "internal/agent/inplace/clamp", "internal/sys", "internal/ops/version", "proto/shufflefair/v1"},
	{"internal/coordinator/inferred", "internal/coordinator/survey", "internal/coordinator/traffic"},
	{"internal/coordinator/registry"},
	{"internal/sched/home", "internal/sched/host", "internal/sched/plan", "internal/coordinator/reach"},
	{"internal/sched/health", "internal/sched/verdict"},
	{"internal/sched/gate"},
	{"internal/sched/lane", "internal/agent/inplace/cursor"},
	{"internal/sched/policy"},
	{"internal/net/wire", "internal/sched/trace"},
	{"internal/coflow", "internal/net/bufchain", "internal/net/compat", "internal/net/machine", "proto/shufflefair/store"},
}

// The cores are given time and messages and return decisions, which is what lets the simulator run the real ones.
var cores = []string{
	"internal/agent/inplace/cursor",
	"internal/coflow",
	"internal/consensus",
	"internal/coordinator/inferred",
	"internal/coordinator/reach",
	"internal/coordinator/registry",
	"internal/coordinator/survey",
	"internal/coordinator/traffic",
	"internal/sched/gate",
	"internal/sched/health",
	"internal/sched/home",
	"internal/sched/host",
	"internal/sched/host/acklog",
	"internal/sched/host/ahead",
	"internal/sched/host/burst",
	"internal/sched/host/counts",
	"internal/sched/host/lease",
	"internal/sched/host/meter",
	"internal/sched/host/outcome",
	"internal/sched/host/pace",
	"internal/sched/host/paths",
	"internal/sched/host/quota",
	"internal/sched/host/tally",
	"internal/sched/host/usage",
	"internal/sched/lane",
	"internal/sched/plan",
	"internal/sched/policy",
	"internal/sched/trace",
	"internal/sched/verdict",
}

var (
	impureImports = []string{"os", "net", "syscall", "log", "sync", "context", "crypto/rand", "golang.org/x/sys"}
	clockCalls    = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
)

func within(pkg string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return pkg == root || strings.HasPrefix(pkg, root+"/") })
}

// layerOf returns the layer of the nearest entry that covers a package, or -1 if none does.
func layerOf(pkg string) int {
	for ; pkg != "."; pkg = path.Dir(pkg) {
		if i := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, pkg) }); i >= 0 {
			return i
		}
	}
	return -1
}

// eachSource visits every Go file of the module that is not a test.
func eachSource(t *testing.T, visit func(name, pkg string, imports []string, file *ast.File)) {
	err := filepath.WalkDir("..", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		var imports []string
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			imports = append(imports, imported)
		}
		name = strings.TrimPrefix(name, "../")
		visit(name, path.Dir(name), imports, file)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestImportsPointDown(t *testing.T) {
	eachSource(t, func(name, pkg string, imports []string, _ *ast.File) {
		if layerOf(pkg) < 0 {
			t.Errorf("%s is in no layer: add its package to the list in this file", name)
		}
		for _, imported := range imports {
			if ours, ok := strings.CutPrefix(imported, module); ok && layerOf(ours) >= 0 && layerOf(ours) < layerOf(pkg) {
				t.Errorf("%s imports %s, which is above it", name, ours)
			}
		}
	})
}

func TestCoresArePure(t *testing.T) {
	seen := map[string]bool{}
	eachSource(t, func(name, pkg string, imports []string, file *ast.File) {
		if !slices.Contains(cores, pkg) {
			return
		}
		seen[pkg] = true
		for _, imported := range imports {
			if within(imported, impureImports) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if x, ok := node.X.(*ast.Ident); ok && x.Name == "time" && slices.Contains(clockCalls, node.Sel.Name) {
					t.Errorf("%s calls time.%s", name, node.Sel.Name)
				}
			}
		}
	})
	if len(seen) != len(cores) {
		t.Errorf("found only %v of the cores %v", seen, cores)
	}
}
