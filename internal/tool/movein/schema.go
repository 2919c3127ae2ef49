package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/tool/importer"
)

// object is something that a database defines.
type object struct {
	kind, name string // as SHOW CREATE and DROP take them
	table      string // that it is, or is a trigger of
	turn       string // of a trigger, among those that fire together
	create     string
	refusal    string // why it cannot be moved, if that is plain from reading it
	// databaseCollation is that which the database had when a routine or a trigger was made. Its variables keep it.
	databaseCollation string
	settings
}

func (o object) lexed() statement { return o.lex(o.create) }

func (o object) String() string { return strings.ToLower(o.kind) + " " + o.name }

// objects lists them without their definitions: the tables first, and the triggers in the order in which they fire.
func (s server) objects(ctx context.Context) (objects []object, _ error) {
	for _, query := range []string{
		"SELECT IF(TABLE_TYPE = 'VIEW', 'VIEW', 'TABLE'), TABLE_NAME, TABLE_NAME, '' FROM information_schema.TABLES WHERE TABLE_SCHEMA = ? ORDER BY 1, 2",
		"SELECT ROUTINE_TYPE, ROUTINE_NAME, '', '' FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = ? ORDER BY 1, 2",
		"SELECT 'TRIGGER', TRIGGER_NAME, EVENT_OBJECT_TABLE, ACTION_ORDER FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = ? ORDER BY ACTION_ORDER, 2",
		"SELECT 'EVENT', EVENT_NAME, '', '' FROM information_schema.EVENTS WHERE EVENT_SCHEMA = ? ORDER BY 2",
	} {
		rows, err := s.texts(ctx, query, s.database)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			objects = append(objects, object{kind: row[0], name: row[1], table: row[2], turn: row[3], settings: forTables})
		}
	}
	return objects, nil
}

// inParallel calls work for each number below n.
func (m *Move) inParallel(ctx context.Context, n int, work func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(m.Connections)
	for i := range n {
		group.Go(func() error { return work(ctx, i) })
	}
	return group.Wait()
}

// describer is the source or Varve.
type describer interface {
	objects(context.Context) ([]object, error)
	collation(context.Context) (string, error)
	describe(context.Context, *object) error
}

func (s server) collation(ctx context.Context) (string, error) {
	return s.text(ctx, 0, "SELECT DEFAULT_COLLATION_NAME FROM information_schema.SCHEMATA WHERE SCHEMA_NAME = ?", s.database)
}

// definitions returns a server's objects, after one that stands for the database itself.
func (m *Move) definitions(ctx context.Context, of describer) ([]object, error) {
	const mostTries = 100
	for tries := 1; ; tries++ {
		if objects, err := m.tryDefinitions(ctx, of); !isOfSchemaChange(err) || tries == mostTries {
			return objects, err
		}
	}
}

const setCollation = "ALTER DATABASE COLLATE "

func (m *Move) tryDefinitions(ctx context.Context, of describer) ([]object, error) {
	objects, err := of.objects(ctx)
	if err != nil {
		return nil, err
	}
	collation, err := of.collation(ctx)
	err = cmp.Or(err, m.inParallel(ctx, len(objects), func(ctx context.Context, i int) error { return of.describe(ctx, &objects[i]) }))
	whole := object{kind: "DATABASE", name: m.source.database, create: setCollation + collation, databaseCollation: collation, settings: forTables}
	return append([]object{whole}, objects...), err
}

// nextNumber finds a table's next AUTO_INCREMENT number in its definition.
var nextNumber = regexp.MustCompile(`(?m)^(\).*? ENGINE=\w+) AUTO_INCREMENT=(\d+)`)

func sameDefinitions(a, b []object) bool {
	return slices.EqualFunc(a, b, func(a, b object) bool {
		a.create, b.create = nextNumber.ReplaceAllString(a.create, "$1"), nextNumber.ReplaceAllString(b.create, "$1")
		return a == b
	})
}

// define runs DDL that is not in the log: during the first copy, or at the cutover.
func (m *Move) define(ctx context.Context, text string, with settings) error {
	at := m.Progress().Position
	return m.target.run(ctx, &inbound.Step{Verb: inbound.Apply, From: at, To: at, Definition: &inbound.Definition{Text: text, Original: m.source.database}}, with)
}

// create lends the database the collation that it had when the source made the object, as a dump does.
func (m *Move) create(ctx context.Context, o object) error {
	if o.databaseCollation == "" || o.kind == "DATABASE" {
		return m.define(ctx, o.create, o.settings)
	}
	own, err := m.target.collation(ctx)
	if err != nil {
		return err
	} else if own == o.databaseCollation {
		return m.define(ctx, o.create, o.settings)
	} else if err := m.define(ctx, setCollation+o.databaseCollation, forTables); err != nil {
		return err
	}
	err = m.define(ctx, o.create, o.settings)
	return cmp.Or(m.define(ctx, setCollation+own, forTables), err)
}

func (m *Move) dropAll(ctx context.Context, objects []object) error {
	return m.inParallel(ctx, len(objects), func(ctx context.Context, i int) error {
		return m.define(ctx, "DROP "+objects[i].kind+" IF EXISTS "+importer.QuoteName(objects[i].name), forTables)
	})
}

// createAll goes on after a refusal. It tries those again while any other succeeds, since a view may need a later one.
func (m *Move) createAll(ctx context.Context, objects []object) (problems Problems, _ error) {
	refusals := make([]error, len(objects))
	create := func(ctx context.Context, i int) error {
		if objects[i].refusal != "" {
			refusals[i] = errors.New(objects[i].refusal)
		} else if refusals[i] = m.create(ctx, objects[i]); isTransient(refusals[i]) || importer.CodeOf(refusals[i]) == 0 && refusals[i] != errNotUTF8 {
			return refusals[i]
		}
		return nil
	}
	for first, count := 0, 0; first < len(objects); first += count {
		for count = 1; objects[first].kind == "TABLE" && first+count < len(objects) && objects[first+count].kind == "TABLE"; {
			count++
		}
		if err := m.inParallel(ctx, count, func(ctx context.Context, i int) error { return create(ctx, first+i) }); err != nil {
			return nil, err
		}
	}
	var refused []object
	for i, refusal := range refusals {
		if refusal != nil {
			refused, problems = append(refused, objects[i]), append(problems, fmt.Sprintf("%v: %v", objects[i], refusal))
		}
	}
	if len(refused) < len(objects) {
		return m.createAll(ctx, refused)
	}
	return problems, nil
}

// defineAndCheck gives the database the source's objects and no others, with no rows.
func (m *Move) defineAndCheck(ctx context.Context) ([]object, Problems, error) {
	lacking, err := m.source.check(ctx, m.Follow)
	if err != nil {
		return nil, nil, ofSource(err)
	}
	objects, err := m.definitions(ctx, m.source)
	if err != nil {
		return nil, nil, ofSource(err)
	}
	leftovers, err := m.target.objects(ctx)
	if err = cmp.Or(err, m.dropAll(ctx, leftovers)); err != nil {
		return nil, nil, err
	}
	refused, err := m.createAll(ctx, objects)
	return objects, append(lacking, refused...), err
}
