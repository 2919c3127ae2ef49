package variable

import (
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Encoding says how a client's statements are read, which follows from @@character_set_client.
type Encoding int

const (
	UTF8      Encoding = iota // as they are
	Latin1                    // they are converted, on the node that the client is connected to
	ASCIIOnly                 // any other character set: a statement is refused unless it is all ASCII
)

func encodingOf(characterSet any) Encoding {
	name, _ := characterSet.(string)
	switch name = strings.ToLower(name); {
	case name == "" || name == "binary" || strings.HasPrefix(name, "utf8"):
		return UTF8
	case name == "latin1":
		return Latin1
	}
	return ASCIIOnly
}

// latin1 has the character for each byte. MySQL's latin1 is cp1252 with its gaps filled, so bytes survive the round trip.
var latin1 = sync.OnceValue(func() (characters [256]string) {
	for b := range characters {
		character, ok := sql.CharacterSet_latin1.Encoder().Decode([]byte{byte(b)})
		if !ok {
			panic("variable: latin1 lacks a byte")
		}
		characters[b] = string(character)
	}
	return characters
})

// Decode returns a client's text as UTF-8, if its encoding is one that is converted.
func (e Encoding) Decode(text string) string {
	if e != Latin1 || IsASCII(text) {
		return text
	}
	var out strings.Builder
	characters := latin1()
	for i := range len(text) {
		out.WriteString(characters[text[i]])
	}
	return out.String()
}

// EncodeLatin1 undoes Latin1.Decode. A character that latin1 lacks becomes a question mark.
func EncodeLatin1(text string) string {
	if IsASCII(text) {
		return text
	}
	return expr.EncodeIn(sql.CharacterSet_latin1, text)
}

// IsASCII reports whether text means the same in every character set that a client may use.
func IsASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

// CheckCharacterSet refuses a value for a system variable if it names a character set or a collation that Varve lacks.
func CheckCharacterSet(name string, v any) (err error) {
	text, _ := v.(string)
	var set sql.CharacterSetID
	switch name {
	case "character_set_client", "character_set_connection", "character_set_results", "character_set_server":
		set, err = sql.ParseCharacterSet(text)
	case "collation_connection", "collation_server":
		var collation sql.CollationID
		collation, err = sql.ParseCollation("", text, false)
		if set = collation.CharacterSet(); set.Encoder() != nil && collation != sql.Collation_Unspecified {
			return expr.CheckCollation(collation)
		}
	}
	if err != nil || set == sql.CharacterSet_Unspecified {
		return err
	}
	differsFromASCII := set == sql.CharacterSet_utf16 || set == sql.CharacterSet_utf32 || set == sql.CharacterSet_swe7
	if set.Encoder() == nil || name == "character_set_client" && differsFromASCII {
		return sqlerr.Unsupported.New("The character set %s is not supported; use utf8mb4", set.Name())
	}
	return nil
}

// LoginCollation returns the collation that a client has named by its number, as it logs in. A number that is
// not known stands for the server's default, as in MySQL. The client escapes its strings by the rules of the
// character set that it names, so to take that for another would let a string's content run as SQL.
func LoginCollation(number uint16) (sql.CollationID, error) {
	const noPad = 1024 // MariaDB adds this to a collation's number, for its twin that does not ignore trailing spaces
	if number&^0xff == noPad {
		number -= noPad
	}
	collations := sql.NewCollationsIterator()
	for known, ok := collations.Next(); ok; known, ok = collations.Next() {
		if known.ID == sql.CollationID(number) {
			return known.ID, CheckCharacterSet("character_set_client", known.CharacterSet.Name())
		}
	}
	return sql.Collation_Unspecified, nil
}

// adoptCollation does for the result of LoginCollation what SET NAMES would. A client that names utf8mb3 is given utf8mb4.
func (s *Set) adoptCollation(named sql.CollationID) {
	if named == sql.Collation_Unspecified {
		return
	}
	set, otherwise := named.CharacterSet().Name(), named.CharacterSet().DefaultCollation()
	if strings.HasPrefix(set, "utf8") {
		set, otherwise = "utf8mb4", sql.Collation_utf8mb4_general_ci
	}
	_, rules, _ := strings.Cut(named.Name(), "_")
	collation, err := sql.ParseCollation("", set+"_"+rules, false)
	if err != nil || collation.Sorter() == nil {
		collation = otherwise
	}
	for name, value := range map[string]string{
		"character_set_client": set, "character_set_connection": set, "character_set_results": set, "collation_connection": collation.Name(),
	} {
		if err := s.base.SetSessionVariable(s.ctx, name, value); err != nil {
			panic(err)
		}
	}
}
