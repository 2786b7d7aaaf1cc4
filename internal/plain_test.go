package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// hasSideEffect reports whether the statement in the header of an if or a switch does more than name values for it.
// Assigning a call's results to plain variables, the last of which is err or ok, counts as naming them.
func hasSideEffect(init ast.Stmt) bool {
	assignment, ok := init.(*ast.AssignStmt)
	switch {
	case !ok:
		return init != nil
	case assignment.Tok == token.DEFINE:
		return false
	case assignment.Tok != token.ASSIGN || len(assignment.Rhs) > 1:
		return true
	}
	last := ""
	for _, target := range assignment.Lhs {
		variable, ok := target.(*ast.Ident)
		if !ok {
			return true
		}
		last = variable.Name
	}
	return last != "err" && last != "ok"
}

// headersWithSideEffects returns where a file has them.
func headersWithSideEffects(file *ast.File) (found []token.Pos) {
	for node := range ast.Preorder(file) {
		var init ast.Stmt
		switch node := node.(type) {
		case *ast.IfStmt:
			init = node.Init
		case *ast.SwitchStmt:
			init = node.Init
		}
		if hasSideEffect(init) {
			found = append(found, init.Pos())
		}
	}
	return found
}

// A reader takes the header of an if for a question, and overlooks a change that is made there.
func TestHeadersHaveNoSideEffects(t *testing.T) {
	files := token.NewFileSet()
	err := filepath.WalkDir("..", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") {
			return err
		}
		file, err := parser.ParseFile(files, name, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		for _, at := range headersWithSideEffects(file) {
			t.Errorf("%v: this statement has a side effect: give it a line of its own", files.Position(at))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestWhichHeadersHaveSideEffects(t *testing.T) {
	allowed := []string{"if x", "if err := f(); x", "if v, ok := m[k]; x", "if n, err = f(); x", "switch v := f(); v"}
	refused := []string{"if x++; x", "if x += n; x", "if a.b = c; x", "if a.b, err = f(); x", "if f(); x", "if x {} else if y = 1; x", "switch f(); x"}
	for _, header := range slices.Concat(allowed, refused) {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; func f() { "+header+" {} }", 0)
		if err != nil {
			t.Fatal(err)
		}
		if got := len(headersWithSideEffects(file)) > 0; got != slices.Contains(refused, header) {
			t.Errorf("%q has a side effect: %v", header, got)
		}
	}
}
