package bind

import (
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func (b *binder) load(s *scope, ast *sqlparser.Load) {
	if !ast.Local {
		fail(sqlerr.NoFileAccess.New("Varve gives SQL no access to the server's files; use LOAD DATA LOCAL, or the client, instead"))
	}
	w, t := b.insertion(s, ast.Table, ast.IgnoreOrReplace == sqlparser.ReplaceStr, false)
	w.Ignore = w.Kind != plan.Replace // as the server cannot stop the client in the middle of its file
	w.File, w.Rows = fileFormat(ast), [][]expr.Expr{nil}
	w.File.Charset = b.fileCharset(ast.Charset)
	w.File.Variable = types.CreateLongText(w.File.Charset.DefaultCollation())
	if w.File.Charset == sql.CharacterSet_binary {
		w.File.Variable = types.LongBlob
	} else if w.File.Charset == b.ctx.GetCollation().CharacterSet() {
		w.File.Variable = textType(b.ctx)
	}
	b.loadFields(w, t, ast.Columns)
	for _, assignment := range ast.SetExprs {
		ordinal := columnNamed(t.row.alone(), assignment.Name).ordinal
		w.Columns = append(w.Columns, ordinal)
		w.Rows[0] = append(w.Rows[0], b.value(s.inner(t.row.alone()), t, ordinal, assignment.Expr))
	}
	b.out.Root, b.out.Unshared = w, true
}

// loadFields passes over the field of a generated column, but refuses a list that names one.
func (b *binder) loadFields(w *plan.Write, t *target, list sqlparser.Columns) {
	if len(list) == 0 {
		for _, ordinal := range t.ordinalsOf(nil) {
			if t.isGenerated(ordinal) {
				ordinal = -1
			}
			w.Fields = append(w.Fields, plan.Field{Ordinal: ordinal})
		}
	}
	for _, name := range list {
		reference := &sqlparser.ColName{Name: name}
		v, isVariable := variableOf(reference)
		switch {
		case isVariable && v.system != "":
			fail(sqlerr.Syntax.New("A field cannot be loaded into %s; use a column or a user variable", name))
		case isVariable && t.row.alone().find(reference, inFieldList) == nil:
			w.Fields = append(w.Fields, plan.Field{Ordinal: -1, Variable: v.name})
			b.declareText(v.name, w.File.Variable)
		default:
			ordinal := columnNamed(t.row.alone(), reference).ordinal
			if t.isGenerated(ordinal) {
				t.refuseValueFor(ordinal)
			}
			w.Fields = append(w.Fields, plan.Field{Ordinal: ordinal})
		}
	}
}

// declareText makes a user variable a string before SET is bound, since a variable has the type of its value.
func (b *binder) declareText(variable string, t sql.Type) {
	if err := b.ctx.SetUserVariable(b.ctx, variable, "", t); err != nil {
		fail(err)
	}
}

func fileFormat(ast *sqlparser.Load) *plan.File {
	f := &plan.File{Name: ast.Infile, FieldsTerminatedBy: "\t", EscapedBy: `\`, LinesTerminatedBy: "\n"}
	take := func(into *string, given *sqlparser.SQLVal) {
		if given != nil {
			*into = string(must(bytesOf(given)))
		}
	}
	if fields := ast.Fields; fields != nil {
		take(&f.FieldsTerminatedBy, fields.TerminatedBy)
		take(&f.EscapedBy, fields.EscapedBy)
		if fields.EnclosedBy != nil {
			take(&f.EnclosedBy, fields.EnclosedBy.Delim)
		}
	}
	if lines := ast.Lines; lines != nil {
		take(&f.LinesStartingBy, lines.StartingBy)
		take(&f.LinesTerminatedBy, lines.TerminatedBy)
	}
	switch {
	case len(f.EnclosedBy) > 1 || len(f.EscapedBy) > 1:
		fail(errSeparator.New("Field separator argument is not what is expected; check the manual"))
	case f.FieldsTerminatedBy == "":
		refuse("LOAD DATA of fields with a fixed width is not supported; load each line into a variable, and SET the columns from it")
	case f.LinesTerminatedBy == f.FieldsTerminatedBy: // so only a count of fields can tell where a line ends
		f.LinesTerminatedBy = ""
	}
	if ast.IgnoreNum != nil {
		f.IgnoreLines, _ = strconv.ParseInt(string(ast.IgnoreNum.Val), 10, 64) // the largest, if it is larger
	}
	if f.IgnoreLines > 0 && f.LinesTerminatedBy == "" { // MySQL would load them
		refuse("IGNORE n LINES is not supported unless lines have a terminator of their own; remove the lines from the file")
	}
	return f
}

// FileReader is a session that knows in which character set a file is, if its LOAD DATA does not say.
type FileReader interface {
	FileCharset(*sql.Context) (string, error)
}

func (b *binder) fileCharset(named string) sql.CharacterSetID {
	if session, ok := b.ctx.Session.(FileReader); ok && named == "" {
		named = must(session.FileCharset(b.ctx))
	}
	switch charset := must(sql.ParseCharacterSet(named)); charset {
	case sql.CharacterSet_Unspecified, sql.CharacterSet_utf8mb3: // which may hold more than it should
		return sql.CharacterSet_utf8mb4
	default:
		// As in MySQL, a file is split at single bytes, which would cut the characters of a wide set apart.
		if charset.Encoder() == nil || charset == sql.CharacterSet_utf16 || charset == sql.CharacterSet_utf32 {
			refuse("LOAD DATA in character set %s is not supported; give a file in UTF-8, and say CHARACTER SET utf8mb4", named)
		}
		return charset
	}
}
