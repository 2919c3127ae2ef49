package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tool/importer"
)

// SHOW CREATE is not exact. It mixes character sets, rounds a FLOAT's default to six digits, and has a ? for each character
// of four bytes in a member or a default. Every definition is read here, so that none is copied or compared in that form.

// describe gives an object its definition, in UTF-8, and the settings that it was made under.
func (s server) describe(ctx context.Context, o *object) error {
	query := "SHOW CREATE " + o.kind + " " + s.qualified(o.name)
	rows, err := textsOf(ctx, s.raw, query)
	if len(rows) == 0 {
		return err
	}
	column, charset := 1, "utf8mb4"
	switch row := rows[0]; o.kind {
	case "VIEW":
		charset, o.collation = row[2], row[3]
	case "PROCEDURE", "FUNCTION", "TRIGGER":
		column, o.sqlMode, charset, o.collation, o.databaseCollation = 2, row[1], row[3], row[4], row[5]
	}
	text := rows[0][column]
	if !readsAsUTF8(charset) {
		converted, err := s.text(ctx, column, query) // only the server knows which parts are in the client's character set
		if err != nil {
			return err
		}
		text = withIntroducedBytes(converted, text)
	}
	o.create = withBytesInHex(text)
	if o.kind != "TABLE" {
		return nil
	}
	return s.spellDefaults(ctx, o)
}

// describe leaves in the object's refusal why the source does not tell its definition.
func (s *source) describe(ctx context.Context, o *object) error {
	const databaseDenied, commandDenied = 1044, 1142
	if o.kind == "EVENT" {
		o.refusal = "events are not supported"
		return nil
	}
	err := s.server.describe(ctx, o)
	if importer.CodeOf(err) == commandDenied || err == nil && o.create == "" {
		o.refusal = s.login.User + " may not read its definition"
		return nil
	} else if err != nil {
		return err
	}
	if o.kind == "FUNCTION" && len(doubtfulMembers(o.lexed().after("returns"))) > 0 {
		o.refusal = "the source shows a ? among the members of its result, which may stand for an emoji; have it return a VARCHAR"
	} else if o.kind == "TABLE" {
		err = s.spellMembers(ctx, o)
	} else if s.isMariaDB() {
		o.create = fromMariaDB(o.lexed())
	}
	if changed := importer.CheckMariaDBsJSON(o.lexed().tokens); changed != nil && s.isMariaDB() && !s.acceptsMySQLsJSON {
		o.refusal = changed.Error()
	}
	if importer.CodeOf(err) == databaseDenied {
		o.refusal, err = "the source shows a ? among the members of a column, which may stand for an emoji; to tell, "+s.login.User+" needs the privilege CREATE TEMPORARY TABLES", nil
	}
	return err
}

func readsAsUTF8(charset string) bool {
	return strings.HasPrefix(charset, "utf8") || charset == "binary"
}

// introducedStrings returns those that name their own character set, as _latin1'x' does. No server converts their bytes.
func introducedStrings(text string) (found []parse.Token) {
	introduced := false
	for _, t := range parse.Lex(text) {
		if t.Kind != parse.String {
			introduced = parse.IsIntroducer(t)
		} else if introduced {
			found = append(found, t)
		}
	}
	return found
}

// withIntroducedBytes undoes what a conversion of a whole statement has done to those strings.
func withIntroducedBytes(converted, original string) string {
	edits, originals := parse.Edits{}, introducedStrings(original)
	for i, t := range introducedStrings(converted) {
		if i < len(originals) {
			edits[extentOf(t, t)] = originals[i].Text
		}
	}
	return edits.Apply(converted)
}

// withBytesInHex spells the strings that are not UTF-8. MariaDB shows a binary default with no introducer.
func withBytesInHex(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	s, edits := statement{tokens: parse.Lex(text)}, parse.Edits{}
	for i, t := range s.tokens {
		if !t.Is("default") && !parse.IsIntroducer(t) {
			continue
		}
		value, last := "", i
		for ; s.at(last+1).Kind == parse.String; last++ {
			value += s.at(last + 1).Value()
		}
		if !utf8.ValidString(value) {
			edits[extentOf(s.at(i+1), s.at(last))] = " " + quoted(value)
		}
	}
	return edits.Apply(text)
}

var escaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

func quoted(value string) string {
	if !utf8.ValidString(value) {
		return fmt.Sprintf("x'%x'", value)
	}
	return "'" + escaper.Replace(value) + "'"
}

// spellDefaults selects the defaults that may be shown wrongly. A derived table keeps them, and has a row though the table has none.
func (s server) spellDefaults(ctx context.Context, o *object) error {
	edits := parse.Edits{}
	for _, column := range o.lexed().columns() {
		name, kind, shown := column.at(0), column.at(1), column.after("default").at(0)
		rounded := kind.Is("float") && (shown.Kind == parse.String || shown.Kind == parse.Number || shown.Is("-") && column.after("default").at(1).Kind == parse.Number)
		replaced := kind.Is("char", "varchar", "enum", "set") && (shown.Kind == parse.String && strings.Contains(shown.Text, "?") || strings.HasPrefix(shown.Text, "0x"))
		if !rounded && !replaced {
			continue
		}
		selected := "DEFAULT(" + name.Text + ")"
		if rounded {
			selected += " + 0e0"
		}
		value, err := s.text(ctx, 0, fmt.Sprintf("SELECT %s FROM (%s LIMIT 1) AS d", selected, s.rowOfNulls(o.name, "t."+name.Text)))
		if value == "" {
			return cmp.Or(err, fmt.Errorf("the default of %s.%s cannot be read", o.name, name.Value()))
		}
		edits[column.after("default").term().extent()] = quoted(value)
	}
	o.create = edits.Apply(o.create)
	return nil
}

// rowOfNulls returns a query of one row, in which t is a table that is not read.
func (s server) rowOfNulls(table, selected string) string {
	return fmt.Sprintf("SELECT %s FROM (SELECT 1) AS one LEFT JOIN %s AS t ON FALSE", selected, s.qualified(table))
}

// doubtfulMembers returns, by their values as numbers, those that have a ?. The statement begins with a type.
func doubtfulMembers(declared statement) map[uint64]parse.Token {
	if !declared.at(0).Is("enum", "set") {
		return nil
	}
	doubtful := map[uint64]parse.Token{}
	for i, member := range declared.inside().list() {
		number := uint64(i) + 1
		if declared.at(0).Is("set") {
			number = 1 << i
		}
		if strings.Contains(member.at(0).Text, "?") {
			doubtful[number] = member.at(0)
		}
	}
	return doubtful
}

func (s *source) spellMembers(ctx context.Context, o *object) error {
	edits := parse.Edits{}
	for _, column := range o.lexed().columns() {
		for number, shown := range doubtfulMembers(column.from(1)) {
			member, err := s.member(ctx, o.name, column.at(0).Text, number)
			if err == errShownExactly {
				break
			} else if err != nil {
				return err
			}
			edits[extentOf(shown, shown)] = quoted(member)
		}
	}
	o.create = edits.Apply(o.create)
	return nil
}

var errShownExactly = errors.New("the character set has nothing that the source would show as a ?")

// member stores a number in a column of the same type, and reads its text. In MySQL, only a temporary table has such a column.
func (s *source) member(ctx context.Context, table, column string, number uint64) (text string, _ error) {
	charset, err := s.text(ctx, 0, s.rowOfNulls(table, "CHARSET(t."+column+")"))
	if err != nil || slices.Contains([]string{"ascii", "latin1", "utf8", "utf8mb3"}, charset) {
		return "", cmp.Or(err, errShownExactly)
	} else if s.isMariaDB() {
		return s.text(ctx, 0, fmt.Sprintf("WITH RECURSIVE r AS (%s UNION ALL SELECT %d, 1 FROM r WHERE n = 0) SELECT v FROM r WHERE n = 1", s.rowOfNulls(table, "t."+column+" AS v, 0 AS n"), number))
	}
	conn, err := s.pool.Conn(ctx)
	if err != nil {
		return "", err
	}
	defer discard(conn)
	const scratch = "`varve's member`"
	if err := execute(ctx, conn, fmt.Sprintf("CREATE TEMPORARY TABLE %s (PRIMARY KEY (n)) SELECT 0 AS n, %s AS v FROM %s LIMIT 0", scratch, column, s.qualified(table)),
		fmt.Sprintf("INSERT INTO %s (n, v) VALUES (0, %d)", scratch, number)); err != nil {
		return "", err
	}
	err = conn.QueryRowContext(ctx, "SELECT v FROM "+scratch).Scan(&text)
	return text, err
}
