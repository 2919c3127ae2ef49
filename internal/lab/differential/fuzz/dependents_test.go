package fuzz

import "fmt"

// dependents are what a write to a table sets off: triggers, and foreign keys from it and to it. No random
// statement reads their tables, so what is in those afterwards does not depend on the order of the rows.
type dependents struct {
	before, after []string // the statements that make them, around those that make and fill the table
	triggers      []string // which the shrinker may drop
	changed       []string // the tables that a write may change
}

const actions = "cascade|cascade|cascade|set null|set null|restrict"

// addParent adds a column that refers to another table. That has every value of the first rows, and most that a write may store.
func (t *table) addParent() {
	t.columns = append(t.columns, &column{name: "i4", typ: "int", kind: integer})
	t.constraints = append(t.constraints, fmt.Sprintf("foreign key (i4) references %s_parent (id)", t.name))
	t.before = append(t.before, fmt.Sprintf("create table %s_parent (id int primary key)", t.name),
		fmt.Sprintf("insert into %s_parent values (-3),(-1),(0),(1),(2),(3),(4),(5),(7),(8),(9),(10),(12),(14),(16),(100)", t.name))
}

// addChildren adds two generations. The table must have a unique key on id alone.
func (t *table) addChildren(d dice) {
	parent := t.name
	for _, child := range []string{t.name + "_child", t.name + "_grandchild"} {
		t.after = append(t.after,
			fmt.Sprintf("create table %s (id int primary key, parent int, foreign key (parent) references %s (id) on delete %s on update %s)",
				child, parent, d.word(actions), d.word(actions)),
			fmt.Sprintf("insert into %s select id, id from %s where id %% 3 > 0 and id < 10000", child, parent),
			fmt.Sprintf("insert into %s select id + 10000, id from %s where id %% 4 = 1 and id < 10000", child, parent))
		t.changed, parent = append(t.changed, child), child
	}
}

// addTriggers adds some that log each row, and some that change a column which is in no key.
func (t *table) addTriggers(d dice) {
	log := t.name + "_log"
	t.after = append(t.after, fmt.Sprintf("create table %s (event varchar(20), id int, was decimal(30), now decimal(30))", log))
	t.changed = append(t.changed, log)
	values := map[string]string{"insert": "new.id, null, new.i1", "update": "old.id, old.i1, new.i1", "delete": "old.id, old.i2, null"}
	for i, event := range some(d, d.between(1, 6), words("before insert|after insert|before update|after update|before delete|after delete")) {
		verb := event[len(event)-len("insert"):]
		body := fmt.Sprintf("insert into %s values ('%s', %s);", log, event, values[verb])
		if event[0] == 'b' && verb != "delete" && !t.columns[1].unique && d.oneIn(2) {
			body = "set new.i1 = (new.id + 1) % 5 + 5; " + body
		}
		t.triggers = append(t.triggers, fmt.Sprintf("create trigger %s_%d %s on %s for each row begin %s end", t.name, i, event, t.name, body))
	}
}

// written returns the names of all the tables that a statement may change.
func (s statement) written() (names []string) {
	for _, t := range s.targets {
		names = append(append(names, t.name), t.changed...)
	}
	return names
}
