package parse

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

func TestUnreservedWordsAreNames(t *testing.T) {
	for _, word := range strings.Fields(`bit_and bit_or bit_xor copy encrypted escape exclusive format inplace next now off plan primary
		returning shared std stddev substr substring system_time transactional variance vector yes
		group_concat json_arrayagg json_objectagg stddev_pop stddev_samp var_pop var_samp`) {
		for _, pattern := range []string{
			"create table @ (id int, @ int, key (@))",
			"insert into @ (id, @) values (1, '@')",
			"select @, now(), x.@ from @ x where @ = 2 order by @",
			"create database @",
			"update t set @ = @ + 1",
		} {
			mustParse(t, strings.ReplaceAll(pattern, "@", word))
		}
	}
}

func TestQuotingTouchesOnlyNames(t *testing.T) {
	for text, want := range map[string]string{
		"select Plan, 'plan', now() from t where now = 1": "select `Plan`, 'plan', now() from t where `now` = 1",
		"create database if not exists events":            "create database if not exists `events`",
		"drop schema history":                             "drop schema `history`",
		"alter table t add copy int":                      "alter table t add `copy` int",
	} {
		if got, want := sqlparser.String(mustParse(t, text).AST), sqlparser.String(mustParse(t, want).AST); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if s, rest, err := Parse("select plan from t; explain plan select 1", sqlparser.ParserOptions{}); err != nil || rest != "explain plan select 1" {
		t.Errorf("got %v, then %q, and %v", s, rest, err)
	}
	if _, _, err := Parse("select plan from from", sqlparser.ParserOptions{}); err == nil {
		t.Error("a real syntax error was accepted")
	}
}
