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

// layers runs from the top down. A package may import those beside it and below it. An entry covers its subdirectories.
var layers = [][]string{
	{"cmd", "test"},
	{"internal/cli"},
	{"internal/lab", "internal/doctor"},
	{"internal/metrics"},
	{"internal/coordinator", "internal/agent", "internal/tunnel", "internal/inplace"},
	{"client", "internal/web", "internal/explain"},
	{"internal/replica", "internal/uplink", "internal/shuttle", "internal/issuer", "internal/stream", "internal/config"},
	{"internal/trust", "internal/sock", "internal/clamp", "internal/door", "internal/budget", "internal/durable", "internal/clock", "internal/version", "proto/shufflefair/v1"},
	{"internal/survey", "internal/traffic"},
	{"internal/registry"},
	{"internal/host", "internal/plan", "internal/reach"},
	{"internal/gate"},
	{"internal/policy"},
	{"internal/wire", "internal/trace"},
	{"internal/coflow", "internal/rope", "proto/shufflefair/store"},
}

// The cores are given time and messages and return decisions, which is what lets the simulator run the real ones.
var cores = []string{"internal/replica/consensus", "internal/survey", "internal/traffic", "internal/registry", "internal/host", "internal/plan", "internal/reach", "internal/gate", "internal/policy", "internal/trace", "internal/coflow"}

var (
	impureImports = []string{"os", "net", "syscall", "log", "sync", "context", "crypto/rand", "golang.org/x/sys"}
	clockCalls    = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
)

func within(pkg string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return pkg == root || strings.HasPrefix(pkg, root+"/") })
}

func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return within(pkg, layer) })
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
		if !within(pkg, cores) {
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
