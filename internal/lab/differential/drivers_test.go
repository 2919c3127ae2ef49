package differential

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	protocol "github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
)

// driver is one way in which drivers send the values of a prepared statement.
type driver struct {
	name string
	// encode takes the type that the server has described the placeholder with. It is nil for PREPARE and EXECUTE.
	encode func(v sendable, described byte) any
}

var drivers = []driver{
	{"typed", func(v sendable, _ byte) any { return v.typed }},  // as Connector/J does
	{"strings", func(v sendable, _ byte) any { return v.text }}, // PHP
	{"go", func(v sendable, _ byte) any {
		if _, isTyped := v.typed.(mysql.TypedBytes); isTyped {
			return v.text
		}
		return v.typed
	}},
	{"doubles", func(v sendable, described byte) any { // mysql2, whose users write large integers as strings
		f, err := strconv.ParseFloat(v.literal, 64)
		switch {
		case err != nil:
			return v.typed
		case math.Abs(f) >= 1<<53 && !strings.Contains(v.literal, "e"):
			return v.text
		case described == mysql.MYSQL_TYPE_LONGLONG && f == float64(int64(f)):
			return int64(f)
		}
		return f
	}},
	{"variables", nil},
}

// sendable is a literal that a driver can send in its place.
type sendable struct {
	literal     string
	text, typed any // as a string, and in the type that suits it best
}

var (
	stringLiteral   = regexp.MustCompile(`^(binary )?'([^'\\]*)'$`)
	bytesLiteral    = regexp.MustCompile(`^unhex\('(\w*)'\)$`)
	temporalLiteral = regexp.MustCompile(`^cast\('(.*)' as (date|time)`)
)

func sendableOf(literal string) (v sendable, ok bool) {
	v = sendable{literal: literal, text: literal}
	if n, err := strconv.ParseInt(literal, 10, 64); err == nil {
		v.typed = n
	} else if n, err := strconv.ParseUint(literal, 10, 64); err == nil {
		v.typed = n
	} else if f, err := strconv.ParseFloat(literal, 64); err == nil && strings.Contains(literal, "e") {
		v.typed = f
	} else if err == nil {
		v.typed = mysql.TypedBytes{Type: mysql.MYSQL_TYPE_NEWDECIMAL, Bytes: []byte(literal)}
	} else if m := stringLiteral.FindStringSubmatch(literal); m != nil && m[1] == "" {
		v.text, v.typed = m[2], m[2]
	} else if m != nil {
		v.text, v.typed = m[2], mysql.TypedBytes{Type: mysql.MYSQL_TYPE_BLOB, Bytes: []byte(m[2])}
	} else if m := bytesLiteral.FindStringSubmatch(literal); m != nil {
		raw, _ := hex.DecodeString(m[1])
		v.text, v.typed = raw, mysql.TypedBytes{Type: mysql.MYSQL_TYPE_BLOB, Bytes: raw}
	} else if m := temporalLiteral.FindStringSubmatch(literal); m != nil {
		v.text, v.typed = m[1], packTime(m[1])
	} else {
		return sendable{literal: literal}, literal == "null"
	}
	return v, true
}

// packTime returns a date, a date with a time, or a TIME, as the binary protocol has it.
func packTime(text string) mysql.TypedBytes {
	le := binary.LittleEndian
	date := func(t time.Time) []byte {
		return append(le.AppendUint16(nil, uint16(t.Year())), byte(t.Month()), byte(t.Day()))
	}
	withClock := func(start []byte, t time.Time) []byte {
		return le.AppendUint32(append(start, byte(t.Hour()), byte(t.Minute()), byte(t.Second())), uint32(t.Nanosecond()/1000))
	}
	if t, err := time.Parse(time.DateOnly, text); err == nil {
		return mysql.TypedBytes{Type: mysql.MYSQL_TYPE_DATE, Bytes: date(t)}
	} else if t, err := time.Parse(time.DateTime, text); err == nil {
		return mysql.TypedBytes{Type: mysql.MYSQL_TYPE_DATETIME, Bytes: withClock(date(t), t)}
	}
	span, _ := time.ParseDuration(strings.Replace(strings.Replace(text, ":", "h", 1), ":", "m", 1) + "s")
	days := le.AppendUint32([]byte{byte(strings.Count(text, "-"))}, uint32(span.Abs().Hours()/24))
	return mysql.TypedBytes{Type: mysql.MYSQL_TYPE_TIME, Bytes: withClock(days, time.Time{}.Add(span.Abs()))}
}

// preparer runs statements with placeholders for their marked constants. It prepares each anew,
// since a statement of MySQL's remembers the types that overruled its placeholders' own.
type preparer struct {
	conn *protocol.Conn
}

func newPreparer(t *testing.T, address string, setup ...string) *preparer {
	_, place, _ := strings.Cut(strings.TrimSuffix(address, ")"), "(")
	conn, err := protocol.ConnectWithContext(context.Background(), place, "root", "", "", time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	for _, text := range append([]string{"set names utf8mb4 collate utf8mb4_0900_ai_ci"}, setup...) {
		if _, err := conn.Execute(text); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
	}
	return &preparer{conn}
}

// preparedAnswer is an answer, with more of the reply.
type preparedAnswer struct {
	answer
	code         uint16 // of its error
	insertID     uint64
	placeholders []string // the types that they were described with
}

func (p *preparer) run(d driver, s statement) (a preparedAnswer) {
	var values []sendable
	text := unmark.Replace(constantMark.ReplaceAllStringFunc(s.text, func(mark string) string {
		if v, ok := sendableOf(unmark.Replace(mark)); ok {
			values, mark = append(values, v), "?"
		}
		return mark
	}))
	var result *mysql.Result
	switch {
	case values == nil:
		result, a.err = p.conn.Execute(text)
	case d.encode == nil:
		result, a.err = p.withVariables(text, values)
	default:
		result, a.placeholders, a.err = p.withArguments(d, text, values)
	}
	if refusal, ok := errors.AsType[*mysql.MyError](a.err); ok {
		a.code = refusal.Code
	}
	switch {
	case a.err != nil:
		a.text = failureOf(s, a.code)
	case s.isQuery:
		a.text = spellRows(result, s.ordered)
	case s.isWrite:
		a.text, a.insertID = fmt.Sprint(result.AffectedRows, " affected"), result.InsertId
	}
	return a
}

func (p *preparer) withVariables(text string, values []sendable) (*mysql.Result, error) {
	set, using := fmt.Sprintf("set @text = '%s'", mysql.Escape(text)), []string{}
	for i, v := range values {
		set, using = fmt.Sprintf("%s, @v%d = %s", set, i, v.literal), append(using, fmt.Sprint("@v", i))
	}
	for _, step := range []string{set, "prepare p from @text"} {
		if _, err := p.conn.Execute(step); err != nil {
			return nil, err
		}
	}
	return p.conn.Execute("execute p using " + strings.Join(using, ", "))
}

func (p *preparer) withArguments(d driver, text string, values []sendable) (_ *mysql.Result, described []string, _ error) {
	st, err := p.conn.Prepare(text)
	if err != nil {
		return nil, nil, err
	}
	defer st.Close()
	fields, err := st.GetParamFields()
	if err != nil {
		return nil, nil, err
	}
	args := make([]any, len(values))
	for i, v := range values {
		args[i], described = d.encode(v, fields[i].Type), append(described, describedAs(fields[i]))
	}
	result, err := st.Execute(args...)
	return result, described, err
}

// describedAs returns as much of a placeholder's type as a driver may go by.
func describedAs(f *mysql.Field) string {
	switch f.Type {
	case mysql.MYSQL_TYPE_LONGLONG:
		return fmt.Sprint("integer", f.Flag&mysql.UNSIGNED_FLAG)
	case mysql.MYSQL_TYPE_VAR_STRING, mysql.MYSQL_TYPE_BLOB, mysql.MYSQL_TYPE_LONG_BLOB:
		return fmt.Sprint("string, binary: ", f.Charset == 63)
	}
	return fmt.Sprint("type ", f.Type)
}

func spellRows(result *mysql.Result, ordered bool) string {
	var lines []string
	for _, row := range result.Values {
		var fields []string
		for _, v := range row {
			switch v := v.Value().(type) {
			case nil:
				fields = append(fields, "NULL")
			case []byte:
				fields = append(fields, strconv.Quote(string(v)))
			case float64:
				fields = append(fields, strconv.Quote(strconv.FormatFloat(v, 'g', 15, 64)))
			default:
				fields = append(fields, strconv.Quote(fmt.Sprint(v)))
			}
		}
		lines = append(lines, "("+strings.Join(fields, " ")+")")
	}
	if !ordered {
		slices.Sort(lines)
	}
	return strings.Join(lines, " ")
}

// preparers are one of Varve's and one of MySQL's.
type preparers struct{ ours, theirs *preparer }

func (p preparers) run(d driver, s statement) (got, want preparedAnswer) {
	return p.ours.run(d, s), p.theirs.run(d, s)
}

var endingZeros = regexp.MustCompile(`(\.\d*[1-9])0+"|\.0+"`)

// withoutZeros drops the zeros that end a fraction. MySQL takes '-3' beside an integer for a decimal, and so shows 30 places.
func withoutZeros(rows string) string { return endingZeros.ReplaceAllString(rows, `$1"`) }
