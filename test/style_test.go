package test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// A reader takes the header of an if or a switch for its condition, and misses anything else that is done there.
// So it may only fetch what the condition tests. Nor may two statements share a line in any other way.
func TestOneStatementToALine(t *testing.T) {
	forEachGoFile(t, func(_ string, files *token.FileSet, file *ast.File) {
		for node := range ast.Preorder(file) {
			if hidden := hiddenStatement(files, node); hidden != nil {
				t.Errorf("%v: give this statement a line of its own", files.Position(hidden.Pos()))
			}
		}
	})
}

func forEachGoFile(t *testing.T, visit func(path string, files *token.FileSet, file *ast.File)) {
	files := token.NewFileSet()
	for _, root := range []string{"../cmd", "../examples", "../internal", "../test"} {
		must(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.Contains(path, "node_modules") {
				return err
			}
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err == nil {
				visit(path, files, file)
			}
			return err
		}))
	}
}

func hiddenStatement(files *token.FileSet, node ast.Node) ast.Stmt {
	switch node := node.(type) {
	case *ast.IfStmt:
		if node.Init != nil && !fetchesFor(node.Init, node.Cond) {
			return node.Init
		}
	case *ast.SwitchStmt:
		if node.Init != nil && !fetchesFor(node.Init, node) {
			return node.Init
		}
	case *ast.BlockStmt:
		for i := 1; i < len(node.List); i++ {
			if files.Position(node.List[i].Pos()).Line == files.Position(node.List[i-1].End()).Line {
				return node.List[i]
			}
		}
	}
	return nil
}

// fetchesFor reports whether a statement only gives something a name, or else declares variables or assigns
// the results of one expression, and a condition then looks at one of them.
func fetchesFor(statement ast.Stmt, condition ast.Node) bool {
	assignment, ok := statement.(*ast.AssignStmt)
	if !ok || assignment.Tok != token.DEFINE && (assignment.Tok != token.ASSIGN || len(assignment.Rhs) > 1) {
		return false
	}
	if assignment.Tok == token.DEFINE && !callsSomething(assignment) {
		return true
	}
	for node := range ast.Preorder(condition) {
		used, ok := node.(ast.Expr)
		if !ok || used.Pos() < assignment.End() {
			continue
		}
		for _, target := range assignment.Lhs {
			if types.ExprString(used) == types.ExprString(target) {
				return true
			}
		}
	}
	return false
}

func callsSomething(root ast.Node) bool {
	for node := range ast.Preorder(root) {
		if _, ok := node.(*ast.CallExpr); ok {
			return true
		}
	}
	return false
}
