package describe

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

var (
	errNoDatabase = sqlerr.Code{Number: 1046, State: "3D000"}
	errNoRoutine  = sqlerr.Code{Number: 1305, State: "42000"}
	errNotView    = sqlerr.Code{Number: 1347, State: "HY000"}
	errNoTrigger  = sqlerr.Code{Number: 1360, State: "HY000"}
	errNoEvent    = sqlerr.Code{Number: 1539, State: "HY000"}
)

// showBuilder makes the table of one SHOW.
type showBuilder struct {
	*reader
	*parse.Show
	asOf  any
	asked selection

	columns []plan.TableColumn
	rows    []row
	liked   int // the column that LIKE is about
}

// Show returns the table that a SHOW's query reads. It has all its rows, so it serves one execution.
func Show(ctx *sql.Context, show *parse.Show, asOf any) (plan.Table, error) {
	s := &showBuilder{reader: newReader(ctx, ""), Show: show, asOf: asOf}
	err := s.fill()
	if invalid, ok := err.(invalidView); ok {
		return nil, invalid.error
	} else if err != nil {
		return nil, err
	}
	liked := plan.TableColumn{Name: parse.LikedColumn, Type: s.columns[s.liked].Type, Nullable: true, Hidden: true}
	l := &listing{columns: append(slices.Clip(s.columns), liked)}
	l.ofServer = func(*reader) (rows []row, _ error) {
		for _, values := range s.rows {
			rows = append(rows, append(slices.Clip(values), values[s.liked]))
		}
		return rows, nil
	}
	return newTable(informationSchema, parse.ShownTable, l, ""), nil
}

func (s *showBuilder) set(list string, rows ...row) { s.columns, s.rows = columns(list), rows }

func (s *showBuilder) fill() (err error) {
	switch s.Subject {
	case "columns", "index", "create table", "create view":
		return s.aboutObject()
	case "tables", "table status", "open tables", "triggers", "events", "create database", "create trigger", "create procedure", "create function":
		return s.aboutDatabase()
	case "databases":
		err = s.project(nil, schemata, nil, "Database=SCHEMA_NAME")
		s.namePattern()
	case "procedure status", "function status":
		return s.routineStatus()
	case "collation":
		return s.project(nil, collations, nil, "Collation=COLLATION_NAME Charset=CHARACTER_SET_NAME Id Default=IS_DEFAULT Compiled=IS_COMPILED Sortlen Pad_attribute")
	case "character set":
		return s.project(nil, characterSets, nil, "Charset=CHARACTER_SET_NAME Description Default+collation=DEFAULT_COLLATE_NAME Maxlen")
	case "engines":
		return s.project(nil, engines, nil, "Engine Support Comment Transactions XA Savepoints")
	case "processlist":
		return s.project(nil, processes, nil, "Id User Host db Command Time State Info")
	case "variables":
		s.set(nameAndValue)
		s.rows, err = variables(s.ctx, s.Global)
	case "status":
		s.set(nameAndValue, status(s.ctx, s.Global)...)
	case "warnings", "errors":
		kept, count := warnings(s.ctx, s.Subject == "errors")
		s.set("Level Code:int Message:text", kept...)
		if s.Count {
			s.set("@@session."+strings.TrimSuffix(s.Subject, "s")+"_count:int", row{count})
		}
	case "grants":
		user, err := s.grantee(s.Name, s.Host)
		if err != nil {
			return err
		}
		s.set("Grants:text", s.grants(user)...)
		s.columns[0].Name = "Grants for " + user.User + "@" + user.Host
	case "create user":
		user, err := s.grantee(s.Name, s.Host)
		if err != nil {
			return err
		}
		s.set("Create:text", row{s.createUser(user)})
		s.columns[0].Name = "CREATE USER for " + user.User + "@" + user.Host
	case "privileges":
		s.set("Privilege Context Comment", knownPrivileges()...)
	case "create event":
		return errNoEvent.New("Unknown event '%s'", s.Name)
	case "binary logs", "master status":
		return s.aboutFeed()
	default:
		s.set(alwaysEmpty[s.Subject])
	}
	return err
}

// alwaysEmpty has the columns of lists of what Varve does not have.
var alwaysEmpty = map[string]string{
	"profiles":       "Query_ID:int Duration:real Query:text",
	"plugins":        "Name Status Type Library License",
	"replica status": "Replica_IO_State Source_Host Source_User Source_Port:int Replica_IO_Running Replica_SQL_Running Seconds_Behind_Source:int",
	"replicas":       "Server_Id:int Host Port:int Source_Id:int Replica_UUID",
	"open tables":    "Database Table In_use:int Name_locked:int",
	"events": `Db Name Definer Time+zone Type Execute+at:time Interval+value Interval+field Starts:time Ends:time Status Originator:int
		character_set_client collation_connection Database+Collation`,
}

// project shows some columns of a listing, under other names: for some objects, for a database, or else for all.
func (s *showBuilder) project(d *database, l *listing, objects []*object, list string) (err error) {
	names := strings.Fields(list)
	wanted := map[string]bool{}
	for _, name := range names {
		shown, listed, _ := strings.Cut(name, "=")
		c := l.columns[l.ordinal(cmp.Or(listed, shown))]
		wanted[c.Name] = true
		c.Name = strings.ReplaceAll(shown, "+", " ")
		s.columns = append(s.columns, c)
	}
	s.wants = func(name string) bool { return wanted[name] }
	add := func(values row) error {
		s.rows = append(s.rows, l.pick(values, names))
		return nil
	}
	if d == nil {
		return s.each(l, s.asked, add)
	} else if l.ofDatabase != nil {
		return d.each(l, nil, add)
	}
	for i := 0; i < len(objects) && err == nil; i++ {
		rows, failure := l.ofObject(objects[i])
		err = visitAll(rows, failure, add)
	}
	return err
}

// namePattern puts the pattern in the name of the first column, as MySQL does.
func (s *showBuilder) namePattern() {
	if s.Pattern != "" && s.columns != nil {
		s.columns[0].Name += " (" + s.Pattern + ")"
	}
}

func (s *showBuilder) routineStatus() error {
	const list = `Db=ROUTINE_SCHEMA Name=ROUTINE_NAME Type=ROUTINE_TYPE Definer Modified=LAST_ALTERED Created Security_type
		Comment=ROUTINE_COMMENT character_set_client collation_connection Database+Collation=DATABASE_COLLATION`
	s.liked = 1
	if where := s.Query.Where; where != nil { // dump tools ask for each database in turn
		s.asked.databases = equatedTo(where.Expr, "Db")
	}
	err := s.project(nil, procedures, nil, list)
	s.rows = slices.DeleteFunc(s.rows, func(r row) bool { return !strings.EqualFold(r[2].(string)+" status", s.Subject) })
	return err
}

// equatedTo returns the one name that a condition lets a column have, or nil.
func equatedTo(condition sqlparser.Expr, column string) []string {
	switch e := condition.(type) {
	case *sqlparser.AndExpr:
		return slices.Concat(equatedTo(e.Left, column), equatedTo(e.Right, column))
	case *sqlparser.ComparisonExpr:
		left, _ := e.Left.(*sqlparser.ColName)
		right, _ := e.Right.(*sqlparser.SQLVal)
		if e.Operator == sqlparser.EqualStr && left != nil && left.Name.EqualString(column) && right != nil && right.Type == sqlparser.StrVal {
			return []string{fold(string(right.Val))}
		}
	}
	return nil
}

func (r *reader) deniedDatabase(name string) error {
	return sqlerr.DatabaseDenied.New("Access denied for user '%s' to database '%s'", r.ctx.Client().User, name)
}

func (r *reader) deniedTable(command, name string) error {
	return sqlerr.TableDenied.New("%s command denied to user '%s' for table '%s'", command, r.ctx.Client().User, name)
}

// open returns the database that the statement names, or the current one. The table is empty if the statement is about all of it.
func (s *showBuilder) open(table string) (d *database, err error) {
	d = &database{reader: s.reader, name: cmp.Or(s.Database, s.ctx.GetCurrentDatabase())}
	if isSystem(strings.ToLower(d.name)) {
		d.name = strings.ToLower(d.name)
	}
	switch {
	case d.name == "":
		return nil, errNoDatabase.New("No database selected")
	case !s.knowsOf(d.name):
		return nil, s.deniedDatabase(d.name)
	case isSystem(d.name):
		return d, nil
	}
	if d.stored, err = s.session.OpenToShow(s.ctx, d.name); err != nil {
		return nil, err
	}
	d.name = d.stored.Name()
	if s.asOf != nil {
		d.stored, err = s.session.OpenPast(s.ctx, d.stored, s.asOf, table)
	}
	return d, err
}

func (s *showBuilder) aboutDatabase() error {
	d, err := s.open("")
	if err != nil {
		return err
	}
	switch s.Subject {
	case "tables", "table status":
		return s.tables(d)
	case "triggers":
		s.liked = 2
		return s.project(d, triggers, nil, `Trigger=TRIGGER_NAME Event=EVENT_MANIPULATION Table=EVENT_OBJECT_TABLE Statement=ACTION_STATEMENT
			Timing=ACTION_TIMING Created sql_mode Definer character_set_client collation_connection Database+Collation=DATABASE_COLLATION`)
	case "create database":
		collation, err := d.collation()
		s.set("Database Create+Database:text", row{d.name, words("CREATE DATABASE", choose(s.IfNotExists, "/*!32312 IF NOT EXISTS*/", ""), quoteName(d.name),
			"/*!40100 DEFAULT CHARACTER SET", collation.CharacterSet().Name(), choose(needsNaming(collation), "COLLATE "+collation.Name(), ""), "*/")})
		return err
	case "create trigger", "create procedure", "create function":
		return s.createRoutine(d)
	}
	s.set(alwaysEmpty[s.Subject])
	return nil
}

func (s *showBuilder) tables(d *database) error {
	all, err := d.objects(nil)
	if err != nil {
		return err
	}
	// A dump asks for the status of each table in turn, so it must not cost an estimate of every other.
	prefix := literalPrefix(s.Pattern)
	all = slices.DeleteFunc(all, func(o *object) bool { return !strings.HasPrefix(strings.ToLower(o.name), prefix) })
	if s.Subject == "table status" {
		return s.project(d, tables, all, `Name=TABLE_NAME Engine Version Row_format Rows=TABLE_ROWS Avg_row_length Data_length Max_data_length Index_length
			Data_free Auto_increment Create_time Update_time Check_time Collation=TABLE_COLLATION Checksum Create_options Comment=TABLE_COMMENT`)
	}
	err = s.project(d, tables, all, "Tables_in_=TABLE_NAME"+choose(s.Full, " Table_type", ""))
	s.columns[0].Name += d.name
	s.namePattern()
	return err
}

// literalPrefix returns, in lower case, what every match of a pattern of LIKE begins with.
func literalPrefix(pattern string) string {
	var prefix []byte
	for i := 0; i < len(pattern) && pattern[i] != '%' && pattern[i] != '_'; i++ {
		if pattern[i] == '\\' && i+1 < len(pattern) {
			i++
		}
		prefix = append(prefix, pattern[i])
	}
	return strings.ToLower(string(prefix))
}

func (s *showBuilder) createRoutine(d *database) error {
	const settings = " character_set_client collation_connection Database+Collation"
	kind := strings.TrimPrefix(s.Subject, "create ")
	isTrigger := kind == "trigger"
	all, err := d.routines(parse.Object(kind))
	i := slices.IndexFunc(all, func(r *routine) bool { return strings.EqualFold(r.Name, s.Name) })
	switch {
	case err != nil:
		return err
	case i < 0 && isTrigger:
		return errNoTrigger.New("Trigger does not exist")
	case i < 0:
		return errNoRoutine.New("%s %s does not exist", strings.ToUpper(kind), s.Name)
	}
	if err := all[i].keepCollation(); err != nil {
		return err
	}
	r := all[i]
	if isTrigger {
		s.set("Trigger sql_mode:text SQL+Original+Statement:text"+settings+" Created:time.2",
			row{r.Name, r.SQLMode, r.createTrigger(), r.settings[0], r.settings[1], r.dumpedCollation(), r.in.shownTime(r.Created, 10*time.Millisecond)})
		return nil
	}
	title := strings.ToUpper(kind[:1]) + kind[1:]
	text, err := r.create()
	s.set(title+" sql_mode:text Create+"+title+":text"+settings, row{r.Name, r.SQLMode, when(r.showsBody(), text), r.settings[0], r.settings[1], r.dumpedCollation()})
	return err
}

// object returns the table or view that the statement names. A lack of privileges is its first error, so that it reveals nothing.
func (s *showBuilder) object() (*object, error) {
	d, err := s.open(s.Name)
	if err != nil {
		return nil, err
	}
	if t := s.session.TemporaryTable(d.name, s.Name); t != nil && s.asOf == nil && s.Subject != "create view" {
		return &object{in: d, name: t.Stored().Name, Object: storage.Object{Table: t}}, nil
	}
	found, err := d.objects([]string{strings.ToLower(s.Name)})
	stored := s.Name
	if len(found) > 0 {
		stored = found[0].name
	}
	if s.Subject == "columns" && !s.has(d.name, stored, columnPrivileges...) {
		return nil, s.deniedTable("SELECT", s.Name)
	} else if !s.has(d.name, stored, tablePrivileges...) {
		return nil, s.deniedTable("SHOW", s.Name)
	}
	if err != nil || len(found) == 0 {
		return nil, cmp.Or(err, error(sqlerr.Code{Number: 1146, State: "42S02"}.New("Table '%s.%s' doesn't exist", d.name, s.Name)))
	}
	return found[0], nil
}

func (s *showBuilder) aboutObject() error {
	o, err := s.object()
	switch {
	case err != nil:
		return err
	case s.Subject == "columns":
		if _, err := o.columns(); err != nil { // which for an invalid view is more than a warning here
			return err
		}
		return s.project(o.in, tableColumns, []*object{o}, words("Field=COLUMN_NAME Type=COLUMN_TYPE", choose(s.Full, "Collation=COLLATION_NAME", ""),
			"Null=IS_NULLABLE Key=COLUMN_KEY Default=COLUMN_DEFAULT Extra", choose(s.Full, "Privileges Comment=COLUMN_COMMENT", "")))
	case s.Subject == "index":
		return s.project(o.in, statistics, []*object{o}, `Table=TABLE_NAME Non_unique Key_name=INDEX_NAME Seq_in_index Column_name Collation Cardinality
			Sub_part Packed Null=NULLABLE Index_type Comment Index_comment Visible=IS_VISIBLE Expression`)
	case o.View == nil && s.Subject == "create view":
		return errNotView.New("'%s.%s' is not VIEW", o.in.name, o.name)
	case o.View == nil:
		text, err := o.createTableForClient()
		s.set("Table Create+Table:text", row{o.name, text})
		return err
	case !o.showsQuery():
		return s.deniedTable("SHOW VIEW", o.name)
	}
	text, err := o.createView()
	settings, failure := o.in.settings(o.View.Collations)
	s.set("View Create+View:text character_set_client collation_connection", row{o.name, text, settings[0], settings[1]})
	return cmp.Or(err, failure)
}
