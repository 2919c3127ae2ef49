package test

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var updateExceptions = flag.Bool("update", false, "have TestTidy lower or remove the exceptions that are no longer needed; it never adds or raises one")

const (
	exceptionsFile = "testdata/tidy.txt"
	maxComplexity  = 20
	maxMethods     = 80
)

// gates are the methods that ask about a cluster version.
var gates = []string{"Supports", "Active", "mayWrite"}

// statementPackages do the work of statements, as do the packages under them. The exceptions there only wait, or serve the whole node or database.
var statementPackages = []string{"internal/sql", "internal/txn", "internal/engine/blob", "internal/engine/btree", "internal/engine/pack", "internal/engine/replay"}

// debt is of one of five kinds, each with a size:
//
//	complexity  a function's cyclomatic complexity, if it is over maxComplexity
//	methods     how many methods a type declares, rounded up to a multiple of ten, if that is over maxMethods
//	unsafe      how often a package uses unsafe
//	gates       how often a package calls one of gates
//	goroutines  how often a function of statementPackages starts or gathers goroutines, or recovers, without package contain
type debt struct{ kind, place string }

// TestTidy is a ratchet. Each debt outside the tests must be listed as an exception, with its exact size.
// So none can grow unseen, and one that has been paid cannot come back.
func TestTidy(t *testing.T) {
	found, allowed := map[debt]int{}, readExceptions(t)
	forEachGoFile(t, func(path string, _ *token.FileSet, file *ast.File) {
		if !strings.HasSuffix(path, "_test.go") && !strings.Contains(path, "/testdata/") {
			addDebts(found, strings.TrimPrefix(filepath.Dir(path), "../"), file)
		}
	})
	for d, size := range found {
		if d.kind == "methods" && size > maxMethods {
			found[d] = (size + 9) / 10 * 10
		} else if d.kind == "methods" {
			delete(found, d)
		}
	}
	for d, size := range found {
		if size > allowed[d] {
			t.Errorf("%s %s %d: this is more than %s allows", d.kind, d.place, size, exceptionsFile)
		}
	}
	var needed []string
	for d, size := range allowed {
		if found[d] < size && !*updateExceptions {
			t.Errorf("%s %s %d: this is more than is needed; run go test -tags gms_pure_go ./test -run Tidy -update", d.kind, d.place, size)
		}
		if found[d] > 0 {
			needed = append(needed, fmt.Sprintln(d.kind, d.place, min(size, found[d])))
		}
	}
	if *updateExceptions {
		slices.Sort(needed)
		must(t, os.WriteFile(exceptionsFile, []byte(strings.Join(needed, "")), 0o644))
	}
}

func readExceptions(t *testing.T) map[debt]int {
	text, err := os.ReadFile(exceptionsFile)
	must(t, err)
	allowed := map[debt]int{}
	for line := range strings.Lines(string(text)) {
		var d debt
		var size int
		_, err := fmt.Sscan(line, &d.kind, &d.place, &size)
		must(t, err)
		allowed[d] = size
	}
	return allowed
}

func addDebts(found map[debt]int, pkg string, file *ast.File) {
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.SelectorExpr:
			if types.ExprString(node.X) == "unsafe" {
				found[debt{"unsafe", pkg}]++
			}
		case *ast.CallExpr:
			method, ok := node.Fun.(*ast.SelectorExpr)
			if ok && len(node.Args) == 1 && slices.Contains(gates, method.Sel.Name) {
				found[debt{"gates", pkg}]++
			}
		case *ast.FuncDecl:
			if receiver, _, isMethod := strings.Cut(functionName(node), "."); isMethod {
				found[debt{"methods", pkg + "." + receiver}]++
			}
			if n := complexity(node); n > maxComplexity {
				found[debt{"complexity", pkg + "." + functionName(node)}] += n // a package may have several called init
			}
			if n := bareGoroutines(node); n > 0 && slices.ContainsFunc(statementPackages, func(p string) bool { return strings.HasPrefix(pkg, p) }) {
				found[debt{"goroutines", pkg + "." + functionName(node)}] += n
			}
		}
	}
}

func bareGoroutines(function *ast.FuncDecl) int {
	n := mentions(function, "recover()", "sync.WaitGroup", "errgroup.Group", "errgroup.WithContext")
	for node := range ast.Preorder(function) {
		if _, starts := node.(*ast.GoStmt); starts && mentions(node, "contain.Run") == 0 {
			n++
		}
	}
	return n
}

func mentions(root ast.Node, names ...string) (n int) {
	for node := range ast.Preorder(root) {
		switch node.(type) {
		case *ast.CallExpr, *ast.SelectorExpr:
			if slices.Contains(names, types.ExprString(node.(ast.Expr))) {
				n++
			}
		}
	}
	return n
}

// complexity counts as gocyclo does: one, and one for each branch, those in function literals included.
func complexity(function *ast.FuncDecl) int {
	n := 1
	for node := range ast.Preorder(function) {
		var branches bool
		switch node := node.(type) {
		case *ast.IfStmt, *ast.ForStmt, *ast.RangeStmt:
			branches = true
		case *ast.CaseClause:
			branches = node.List != nil
		case *ast.CommClause:
			branches = node.Comm != nil
		case *ast.BinaryExpr:
			branches = node.Op == token.LAND || node.Op == token.LOR
		}
		if branches {
			n++
		}
	}
	return n
}

func functionName(function *ast.FuncDecl) string {
	if function.Recv == nil {
		return function.Name.Name
	}
	receiver, _, _ := strings.Cut(types.ExprString(function.Recv.List[0].Type), "[")
	return strings.TrimPrefix(receiver, "*") + "." + function.Name.Name
}

func TestTidyCountsEachKindOfDebt(t *testing.T) {
	branches := strings.Repeat("if a && b {}\n", 8) + "for range c {}\nswitch { case a: default: }\nselect { case <-c: default: }\n"
	source := "package p\nfunc atTheLimit() {" + branches + "}\n" +
		"func (*T[K, V]) over() {" + branches + "go func() { for {} }()\nunsafe.Slice(unsafe.Pointer(p), 1)\nd.Active(v)\nid.Supports(v)\nt.Active()}"
	file, err := parser.ParseFile(token.NewFileSet(), "", source, 0)
	must(t, err)
	found := map[debt]int{}
	addDebts(found, "p", file)
	if want := (map[debt]int{{"complexity", "p.T.over"}: 21, {"methods", "p.T"}: 1, {"unsafe", "p"}: 2, {"gates", "p"}: 2}); !maps.Equal(found, want) {
		t.Errorf("got %v, want %v", found, want)
	}
}

func TestTidyFindsGoroutinesWhosePanicWouldEndANode(t *testing.T) {
	const source = "package p\nfunc bare() { go f()\nvar all sync.WaitGroup\nerrgroup.WithContext(ctx)\nrecover() }\n" +
		"func guarded() { go func() { contain.Run(f) }()\ntask.NewGroup().Go(f) }"
	file, err := parser.ParseFile(token.NewFileSet(), "", source, 0)
	must(t, err)
	found := map[debt]int{}
	addDebts(found, "internal/sql/p", file)
	if want := (map[debt]int{{"goroutines", "internal/sql/p.bare"}: 4}); !maps.Equal(found, want) {
		t.Errorf("got %v, want %v", found, want)
	}
}
