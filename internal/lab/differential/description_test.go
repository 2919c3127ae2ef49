package differential

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	gms "github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
)

// TestDescriptionsAreMySQLs makes testdata/described.sql on both servers, and compares each field of
// what they say about it. testdata/described-differences.txt has each difference, with its reason.
func TestDescriptionsAreMySQLs(t *testing.T) {
	t.Parallel()
	theirs := describeAll(t, needMySQL(t))
	ours := describeAll(t, startVarve(t, simstore.NewMemory()).address)
	differences := readDifferences(t)
	all := maps.Clone(ours)
	maps.Copy(all, theirs)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		got, want := cmp.Or(ours[id], absent), cmp.Or(theirs[id], absent)
		for _, d := range differences {
			if want != got {
				want = d.apply(id, want, got)
			}
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", id, got, want)
		}
	}
	for _, d := range differences {
		if !d.used {
			t.Errorf("the servers no longer differ in %s: %s", d.where, d.from)
		}
	}
	t.Logf("compared %d fields", len(all))
}

// TestWhatIsShownMakesTheSameSchema feeds SHOW CREATE back, which is what a dump does.
func TestWhatIsShownMakesTheSameSchema(t *testing.T) {
	t.Parallel()
	c := connectToDescribe(t, startVarve(t, simstore.NewMemory()).address)
	before, shown := c.describeAll(), []string{"set foreign_key_checks = 0"}
	for _, kind := range []struct {
		object, names string
		column        int
	}{
		{"table", "show full tables where table_type = 'BASE TABLE'", 1}, {"view", "show full tables where table_type = 'VIEW'", 1},
		{"trigger", "show triggers", 2}, {"procedure", "select routine_name from information_schema.routines", 2},
	} {
		for _, name := range c.query(kind.names).Rows {
			shown = append(shown, c.query("show create " + kind.object + " " + name[0].ToString()).Rows[0][kind.column].ToString())
		}
	}
	for _, text := range slices.Concat([]string{"drop database described", createDescribed, "use described"}, shown) {
		c.query(text)
	}
	after := c.describeAll()
	for id, was := range before {
		if !regexp.MustCompile(`(?i)/(created|modified|last_altered)$`).MatchString(id) && after[id] != was {
			t.Errorf("%s was %s, and is %s", id, was, after[id])
		}
	}
}

// TestPreparedStatementsAreDescribedAlike compares the columns that PREPARE announces with those that are sent.
func TestPreparedStatementsAreDescribedAlike(t *testing.T) {
	t.Parallel()
	v := startVarve(t, simstore.NewMemory())
	connectToDescribe(t, v.address)
	s := v.engine.NewSession(gms.Client{User: "root", Address: "localhost"}, session.Conn{})
	defer s.Close()
	if err := s.Use("described"); err != nil {
		t.Fatal(err)
	}
	for _, q := range readQuestions(t, "described-questions.txt") {
		st, err := s.Prepare(q.text)
		if err != nil {
			t.Fatalf("%s: %v", q.text, err)
		}
		announced, err := s.Describe(st)
		sent, failure := s.Query(q.text)
		if err != nil || failure != nil || fmt.Sprint(announced.Columns) != fmt.Sprint(sent.Wire.Fields) {
			t.Errorf("%s: announced %v (%v), and sent %v (%v)", q.text, announced, err, sent, failure)
		}
	}
}

const (
	absent          = "absent"
	createDescribed = "create database described collate utf8mb4_general_ci"
)

// describer is a client that sees all of a result's metadata, which database/sql hides.
type describer struct {
	t    *testing.T
	conn *mysql.Conn
}

func dial(t *testing.T, address string) describer {
	network, place, _ := strings.Cut(strings.TrimSuffix(address, ")"), "(")
	params := &mysql.ConnParams{Uname: "root", UnixSocket: place}
	if network == "tcp" {
		host, port, _ := net.SplitHostPort(place)
		params.UnixSocket, params.Host = "", host
		params.Port, _ = strconv.Atoi(port)
	}
	conn, err := mysql.Connect(t.Context(), params)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return describer{t, conn}
}

// connectToDescribe makes the schema.
func connectToDescribe(t *testing.T, address string) describer {
	c := dial(t, address)
	setup := []string{"set names utf8mb4 collate utf8mb4_general_ci", "set time_zone = '+00:00', sql_mode = 'STRICT_ALL_TABLES'", createDescribed, "use described"}
	for _, text := range slices.Concat(setup, strings.Split(strings.TrimSuffix(readTestdata(t, "described.sql"), ";\n"), ";\n\n")) {
		c.query(text)
	}
	return c
}

func (c describer) query(text string) *sqltypes.Result {
	result, err := c.conn.ExecuteFetch(text, 1<<20, true)
	if err != nil {
		c.t.Fatalf("%.200s: %v", text, err)
	}
	return result
}

func describeAll(t *testing.T, address string) map[string]string {
	return connectToDescribe(t, address).describeAll()
}

// describeAll returns each field of each answer, in quotes, by question/row/column.
func (c describer) describeAll() map[string]string {
	fields := map[string]string{}
	for _, q := range readQuestions(c.t, "described-questions.txt") {
		result := c.query(q.text)
		if q.key[0] == "metadata" {
			for _, f := range result.Fields {
				for name, v := range metadataOf(f) {
					fields[q.name+"/"+f.Name+"/"+name] = fmt.Sprintf("'%v'", v)
				}
			}
			continue
		}
		for i, values := range result.Rows {
			named := map[string]string{"#": strconv.Itoa(i)}
			for j, v := range values {
				named[strings.ToLower(result.Fields[j].Name)] = "'" + v.ToString() + "'"
				if v.IsNull() {
					named[strings.ToLower(result.Fields[j].Name)] = "NULL"
				}
			}
			var key []string
			for _, column := range q.key {
				key = append(key, strings.Trim(named[column], "'"))
			}
			for column, v := range named {
				addField(fields, q.name+"/"+strings.Join(key, ".")+"/"+column, column, v)
			}
		}
	}
	return fields
}

// addField takes each line of a CREATE TABLE for a field, which is called by the first name in it.
func addField(fields map[string]string, id, column, v string) {
	if column == "#" {
		return
	} else if column != "create table" {
		fields[id] = v
		return
	}
	var order []string
	for line := range strings.Lines(strings.Trim(v, "'")) {
		line = strings.TrimSuffix(strings.TrimSpace(line), ",")
		name := regexp.MustCompile("^PRIMARY|^\\)|^[A-Z ]*`[^`]*`").FindString(line)
		fields[id+"/"+name], order = line, append(order, name)
	}
	fields[id+"/order"] = strings.Join(order, ",")
}

func metadataOf(f *querypb.Field) map[string]any {
	var flags []string
	for bit := int32(1); bit < 1<<15; bit <<= 1 {
		if f.Flags&uint32(bit) != 0 {
			flags = append(flags, strings.TrimSuffix(querypb.MySqlFlag_name[bit], "_FLAG")+" ")
		}
	}
	wireType, _ := sqltypes.TypeToMySQL(f.Type)
	return map[string]any{
		"type": wireType, "length": f.ColumnLength, "decimals": f.Decimals, "flags": strings.Join(flags, ""), "charset": f.Charset,
		"table": f.Table, "origin": f.Database + "." + f.OrgTable + "." + f.OrgName,
	}
}

func readTestdata(t *testing.T, name string) string {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// readTable returns the lines of a file that are not comments, split at each " | ".
func readTable(t *testing.T, name string) (lines [][]string) {
	for line := range strings.Lines(readTestdata(t, name)) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			lines = append(lines, strings.Split(line, " | "))
		}
	}
	return lines
}

type question struct {
	name, text string
	key        []string
}

func readQuestions(t *testing.T, name string) (all []question) {
	for _, line := range readTable(t, name) {
		all = append(all, question{name: line[0], key: strings.Split(line[1], ","), text: line[2]})
	}
	return all
}

// difference rewrites what MySQL says into what Varve does.
type difference struct {
	where, from *regexp.Regexp
	to          string
	used        bool
}

func readDifferences(t *testing.T) (all []*difference) {
	for _, line := range readTable(t, "described-differences.txt") {
		all = append(all, &difference{where: regexp.MustCompile("^(" + line[0] + ")$"), from: regexp.MustCompile(line[1]), to: strings.ReplaceAll(line[2], "␣", " ")})
	}
	return all
}

func lengthOf(quoted string) int {
	n, _ := strconv.Atoi(strings.Trim(quoted, "'"))
	return n
}

func (d *difference) apply(id, theirs, ours string) string {
	if !d.where.MatchString(id) || !d.from.MatchString(theirs) {
		return theirs
	}
	d.used = true
	if d.to == "anything" {
		return ours
	} else if d.to == "more" && lengthOf(ours) >= lengthOf(theirs) {
		return ours
	}
	return d.from.ReplaceAllString(theirs, strings.TrimPrefix(d.to, "nothing"))
}
