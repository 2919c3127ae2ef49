package write

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

var (
	tooFewFields  = sqlerr.Code{Number: 1261, State: "01000"}
	tooManyFields = sqlerr.Code{Number: 1262, State: "01000"}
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
	lines := newDelimited(r.File, file)
	for left := r.File.IgnoreLines; left > 0 && !lines.atEnd(); left-- {
		lines.skipLine()
	}
	buffer, texts := make([]any, len(r.Fields)+1), slices.Repeat([]sql.Type{types.LongText}, len(r.Fields))
	for err == nil {
		var fields []any
		if fields, err = lines.line(buffer); err == io.EOF {
			return nil
		}
		if err == nil && len(fields) > len(r.Fields) {
			err = r.tolerate(tooManyFields.New("Row %d was truncated; it contained more data than there were input columns", r.records+1))
		}
		if err == nil {
			r.decodeFields(fields)
			err = r.prepareNew(fields, texts, r.Rows[0])
		}
	}
	return err
}

// decodeFields turns the file's character set into UTF-8, except for the columns that hold bytes.
func (r *run) decodeFields(fields []any) {
	if r.File.Charset == sql.CharacterSet_Unspecified {
		return
	}
	for i, field := range r.Fields[:min(len(fields), len(r.Fields))] {
		text, ok := fields[i].(string)
		if !ok || field.Ordinal >= 0 && holdsBytes(r.targets[0].columns[field.Ordinal].Type) {
			continue
		}
		if decoded, ok := r.File.Charset.Encoder().Decode([]byte(text)); ok {
			fields[i] = string(decoded)
		}
	}
}

func holdsBytes(t sql.Type) bool {
	return !types.IsTextOnly(t) && !types.IsEnum(t) && !types.IsSet(t) && !types.IsJSON(t)
}

// takeMissingField is for a line that is too short. The column has its default, or else its type's zero.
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
	case e.Defaults[field.Ordinal] != nil:
		return e.assign(p.row, field.Ordinal, e.Defaults[field.Ordinal], p.number)
	case !c.Nullable && !c.AutoIncrement:
		return e.put(p.row, field.Ordinal, expr.ImplicitDefault(r.ctx, c.Type), c.Type, p.number)
	}
	return nil
}
