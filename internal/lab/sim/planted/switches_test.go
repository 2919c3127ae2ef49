package planted

// To compile a bug takes about 25 s of CPU, because every package above the patched one is compiled again. So the bugs that
// change only the bodies of functions are all compiled into one tree, a technique known as mutant schemata. Each patched
// function is added under a new name, and the original gets a switch at its start:
//
//	func (l *Log) Append(r Record) error {
//		if plantedBug == "ack-early" { return l.planted7Append(r) }
//		...
//
// A variable of the environment names the one bug that is on. Any other bug, such as a changed constant, gets a tree of its own.

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const switchVariable = "VARVE_PLANTED_BUG"

// source is a parsed file.
type source struct {
	text, pkg string
	functions []function
}

// function is a declared function, or a literal that is outside all other functions.
type function struct {
	name     string
	receiver *ast.FieldList
	*ast.FuncType
	body *ast.BlockStmt
}

func parseSource(t *testing.T, path, text string) source {
	file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	must(t, err)
	s := source{text: text, pkg: file.Name.Name}
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.FuncDecl:
			if n.Body != nil {
				s.functions = append(s.functions, function{n.Name.Name, n.Recv, n.Type, n.Body})
			}
		case *ast.FuncLit:
			s.functions = append(s.functions, function{"", nil, n.Type, n.Body})
		default:
			return true
		}
		return false
	})
	return s
}

// offset relies on each file having a set of its own, in which positions begin at 1.
func offset(p token.Pos) int { return int(p) - 1 }

func (s source) of(n ast.Node) string { return s.text[offset(n.Pos()):offset(n.End())] }

// withBodies returns the text with the body of each function replaced.
func (s source) withBodies(body func(i int) string) string {
	var text strings.Builder
	from := 0
	for i, f := range s.functions {
		text.WriteString(s.text[from:offset(f.body.Pos())] + body(i))
		from = offset(f.body.End())
	}
	return text.String() + s.text[from:]
}

// canSwitchTo reports whether only bodies differ. None of those may call recover, which works only in the deferred function itself.
func (s source) canSwitchTo(patched source) bool {
	nothing := func(int) string { return "{}" }
	if s.withBodies(nothing) != patched.withBodies(nothing) {
		return false
	}
	for i, f := range patched.functions {
		if body := patched.of(f.body); body != s.of(s.functions[i].body) && strings.Contains(body, "recover()") {
			return false
		}
	}
	return true
}

// named returns the declarations of the fields that a body can use, and the arguments that pass them on.
func (s source) named(fields *ast.FieldList) (declarations, arguments string) {
	for _, field := range cmp.Or(fields, &ast.FieldList{}).List {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			declarations += name.Name + " " + s.of(field.Type) + ","
			if _, variadic := field.Type.(*ast.Ellipsis); variadic {
				arguments += name.Name + "...,"
			} else {
				arguments += name.Name + ","
			}
		}
	}
	return strings.TrimSuffix(declarations, ","), strings.TrimSuffix(arguments, ",")
}

// copy returns a declaration of f under another name, and the statements with which the original hands over to it.
func (s source) copy(f function, name string) (declaration, handover string) {
	declaration, handover = name, name
	if receiver, self := s.named(f.receiver); self != "" {
		declaration, handover = "("+receiver+") "+name, self+"."+name
	}
	if parameters, types := s.named(f.TypeParams); types != "" {
		declaration, handover = declaration+"["+parameters+"]", handover+"["+types+"]"
	}
	parameters, arguments := s.named(f.Params)
	declaration, handover = "func "+declaration+"("+parameters+") ", handover+"("+arguments+")"
	if f.Results == nil {
		return declaration + s.of(f.body), handover + "; return"
	}
	return declaration + s.of(f.Results) + " " + s.of(f.body), "return " + handover
}

// switchboard is a file with the switches that it has been given so far.
type switchboard struct {
	source
	switches map[int]string // by function
	copies   string
}

// add gives a switch to each function that the bug changes. The compiler's messages and tracebacks name the bug as the copy's file.
func (b *switchboard) add(bug string, patched source, newName func() string) {
	for i, f := range patched.functions {
		if patched.of(f.body) != b.of(b.functions[i].body) {
			declaration, handover := patched.copy(f, newName()+f.name) // package contain goes by the ends of names
			b.switches[i] += fmt.Sprintf("if plantedBug == %q { %s }; ", bug, handover)
			b.copies += fmt.Sprintf("\n//line planted-%s:1\n%s\n", bug, declaration)
		}
	}
}

func (b *switchboard) String() string {
	return b.withBodies(func(i int) string { return "{ " + b.switches[i] + b.of(b.functions[i].body)[1:] }) + b.copies
}

// plantTogether returns a tree with a switch for each bug that can have one.
func plantTogether(t *testing.T, bugs []bug) *tree {
	boards, has, names := map[string]*switchboard{}, map[string]bool{}, 0
	newName := func() string {
		names++
		return fmt.Sprint("planted", names)
	}
	for _, b := range bugs {
		patched := map[string]source{}
		has[b.name] = true
		for path, text := range b.patched(t) {
			if boards[path] == nil {
				boards[path] = &switchboard{source: parseSource(t, path, readFile(t, path)), switches: map[int]string{}}
			}
			patched[path] = parseSource(t, "planted-"+b.name, text)
			has[b.name] = has[b.name] && boards[path].canSwitchTo(patched[path])
		}
		for _, path := range slices.Sorted(maps.Keys(patched)) { // so that the names repeat, and Go's cache can be used
			if has[b.name] {
				boards[path].add(b.name, patched[path], newName)
			}
		}
	}
	files := map[string]string{}
	for path, board := range boards {
		files[path] = board.String()
		// The file's name puts this variable before all others in the order of initialisation.
		files[filepath.Join(filepath.Dir(path), "0planted.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar plantedBug = os.Getenv(%q)\n", board.pkg, switchVariable)
	}
	together := newTree(t, files)
	together.has = has
	return together
}

func TestASwitchedBugActsAsItsPatchAlone(t *testing.T) {
	dir := t.TempDir()
	main := filepath.Join(dir, "main.go")
	must(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module m\ngo 1.24\n"), 0o600))
	must(t, os.WriteFile(main, []byte(`package main
import "fmt"
const base = 10
type list[T any] []T
type nameless struct{}
func (l list[T]) size(_ int) int { return len(l) }
func (nameless) say(int) { fmt.Print("said ") }
func pick[T any](all ...T) T { return all[0] }
func late(fmt fmt.Stringer) (n int) { n, m := 1, 2; defer func() { n += m }(); return }
func rescue() { _ = recover() }
var first = func(a int) int { return a + 1 }(base)
func main() { defer rescue(); nameless{}.say(0); fmt.Print(list[int]{1}.size(0), pick(2, 3), late(nil), first) }
`), 0o600))
	root, err := filepath.Abs(internal)
	must(t, err)
	file, err := filepath.Rel(root, main)
	must(t, err)
	cases := map[string]struct{ old, new, want string }{
		"":         {"", "", "said 1 2 3 11"},
		"generic":  {"len(l)", "-len(l)", "said -1 2 3 11"},
		"nameless": {`"said "`, `"sang "`, "sang 1 2 3 11"},
		"variadic": {"all[0]", "all[1]", "said 1 3 3 11"},
		"deferred": {"n += m", "n -= m", "said 1 2 -1 11"},
		"twice":    {"1, 2;", "5, 2;", "said 1 2 7 11"},
		"literal":  {"a + 1", "a + 2", "said 1 2 3 12"},
		"constant": {"= 10", "= 20", ""},
		"recover":  {"_ = recover()", "print(recover())", ""},
	}
	var bugs []bug
	for name, c := range cases {
		if name != "" {
			bugs = append(bugs, bug{name: name, edits: []edit{{file, c.old, c.new}}})
		}
	}
	together := plantTogether(t, bugs)
	binary := together.build(t, program{pkg: filepath.Dir(file), main: true})
	for name, c := range cases {
		if name != "" && together.has[name] != (c.want != "") {
			t.Errorf("%q has a switch: %v", name, together.has[name])
		}
		cmd := exec.Command(binary)
		cmd.Env = []string{switchVariable + "=" + name}
		if got, err := cmd.Output(); c.want != "" && (err != nil || string(got) != c.want) {
			t.Errorf("with %q on: got %q (%v), want %q", name, got, err, c.want)
		}
	}
}
