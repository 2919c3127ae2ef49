package write

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

var (
	tooFewFields  = sqlerr.Code{Number: 1261, State: "01000"}
	tooManyFields = sqlerr.Code{Number: 1262, State: "01000"}
	invalidText   = sqlerr.Code{Number: 1300, State: "HY000"}
)

// readFile prepares a row for each line of the client's file.
func (r *run) readFile() (err error) {
	if _, allowed, _ := sql.SystemVariables.GetGlobal("local_infile"); allowed == int8(0) {
		return sqlerr.NoFileAccess.New("Loading local data is disabled, as local_infile is 0")
	}
	file, err := r.ctx.LoadInfile(r.File.Name)
	if err != nil {
		return err
	}
	defer func() {
		closing := file.Close()
		if err == nil {
			err = closing
		}
	}()
	lines := newDelimited(r.File, len(r.Fields), file)
	for left := r.File.IgnoreLines; left > 0 && !lines.atEnd(); left-- {
		lines.skipLine()
	}
	charsets, fieldTypes := r.describeFields()
	for err == nil {
		var fields []value.Value
		var surplus bool
		if fields, surplus, err = lines.line(); err == io.EOF {
			return nil
		}
		if err == nil && surplus {
			err = r.tolerate(tooManyFields.New("Row %d was truncated; it contained more data than there were input columns", r.records+1))
		}
		if err == nil {
			err = r.decodeFields(fields, charsets)
		}
		if err == nil {
			err = r.prepareNew(fields, fieldTypes, r.Rows[0])
		}
	}
	return err
}

// describeFields returns the character set in which to read each field, and the type that it then has.
func (r *run) describeFields() (charsets []sql.CharacterSetID, fieldTypes []sql.Type) {
	for _, field := range r.Fields {
		charset, t := r.File.Charset, sql.Type(types.LongText)
		if field.Variable != "" {
			t = r.File.Variable
		} else if field.Ordinal < 0 || holdsBytes(r.targets[0].columns[field.Ordinal].Type) {
			charset = sql.CharacterSet_binary
		} else if column, ok := r.targets[0].columns[field.Ordinal].Type.(sql.TypeWithCollation); ok && charset == sql.CharacterSet_binary {
			charset = column.Collation().CharacterSet()
		}
		charsets, fieldTypes = append(charsets, charset), append(fieldTypes, t)
	}
	return charsets, fieldTypes
}

// decodeFields turns text into UTF-8. Even with IGNORE it refuses a column a field that is no text in
// its character set: the whole file is then in another, and each value would be cut at its first accent.
func (r *run) decodeFields(fields []value.Value, charsets []sql.CharacterSetID) error {
	for i, charset := range charsets[:min(len(fields), len(charsets))] {
		if !fields[i].IsNull() && charset != sql.CharacterSet_binary {
			if text, valid := expr.Decode(charset, fields[i].Text()); valid {
				fields[i] = value.Text(text)
			} else if r.Fields[i].Variable == "" { // whose bytes may be on their way to a BLOB
				return invalidText.New("Invalid %s character string for column '%s' at row %d; name the file's encoding with CHARACTER SET",
					charset.Name(), r.targets[0].columns[r.Fields[i].Ordinal].Name, r.records+1)
			}
		}
	}
	return nil
}

func (r *run) setVariable(name string, v value.Value, t sql.Type) error {
	boxed, err := row.Box(r.ctx, t, v.Clone())
	if err != nil {
		return err
	}
	return r.ctx.SetUserVariable(r.ctx, name, boxed, t)
}

func holdsBytes(t sql.Type) bool {
	return !types.IsTextOnly(t) && !types.IsEnum(t) && !types.IsSet(t) && !types.IsJSON(t)
}

// takeField gives a column its value from a file, or from a list of literals.
func (e *edit) takeField(p *pending, ordinal int, v value.Value, from sql.Type) error {
	c, ctx := &e.columns[ordinal], e.run.ctx
	switch {
	case e.run.File == nil:
	case v.IsNull() && !c.Nullable && types.IsTimestampType(c.Type):
		unit := timespan.Of(c.Type.(sql.DatetimeType).Precision()).Unit()
		v, from = value.Time(zone.Of(ctx).Clock(ctx.QueryTime()).Truncate(unit)), c.Type
	case v.Form() == value.FormBytes && (types.IsTime(c.Type) || c.Type.Type() == sqltypes.Time):
		text, known := timeInFile(v.Text(), c.Type)
		if !known {
			return sqlerr.Unsupported.New("The time '%.64s' for column '%s' at row %d is in a form that is not supported; "+
				"load it into a variable, and SET the column with STR_TO_DATE", v.Text(), c.Name, p.number)
		}
		v = value.Text(text)
	}
	return e.put(p.row, ordinal, v, from, p.number)
}

// takeMissingField is for a line that is too short. As in MySQL, a column that is NOT NULL or has a constant default gets its type's zero.
func (e *edit) takeMissingField(p *pending, field plan.Field) error {
	r := e.run
	if field.Variable != "" {
		return r.ctx.SetUserVariable(r.ctx, field.Variable, nil, types.LongText)
	} else if field.Ordinal < 0 {
		return nil
	}
	if err := r.tolerate(tooFewFields.New("Row %d doesn't contain data for all columns", p.number)); err != nil {
		return err
	}
	switch c := e.columns[field.Ordinal]; {
	case c.AutoIncrement, c.Nullable && !c.HasConstantDefault, !c.Nullable && (types.IsTimestampType(c.Type) || types.IsGeometry(c.Type)):
		return e.takeField(p, field.Ordinal, value.Null, c.Type)
	default:
		return e.takeField(p, field.Ordinal, e.zero(field.Ordinal), c.Type)
	}
}
