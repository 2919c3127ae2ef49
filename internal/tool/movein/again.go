package movein

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/tool/importer"
)

// If DDL cannot be followed, the objects that it defines have gone astray. So have the tables that they cascade to. Their names go
// into the note, and they are dropped. The log is then applied without them up to a new snapshot, from which they are copied again.

// unfollowed is the error of such DDL.
type unfollowed struct {
	error
	names []string
}

var (
	errInventsValues = errors.New("the log lacks the values of a new column")
	errDoubtfulIndex = errors.New("the source may have given that name to another index")
	errUsesAstray    = errors.New("it uses a table that is to be copied again")
)

// failed returns an *unfollowed, unless the cause will pass, or a new copy would not cure it.
func (d *definition) failed(cause error) error {
	err := fmt.Errorf("%w: %.200q", cause, d.Text)
	refused := importer.CodeOf(cause) != 0 || slices.Contains([]error{errSpans, errInventsValues, errDoubtfulIndex, errUsesAstray, errNotUTF8}, cause)
	if !refused || isTransient(cause) || d.names == nil {
		return err
	}
	return &unfollowed{err, d.names}
}

// defined is for definition.names.
func (s statement) defined() (names []string) {
	kind := s.kind()
	if s.at(0).Is("truncate") && !s.at(1).Is("table") {
		kind = 0
	} else if kind < 0 || s.at(kind).Is("table") && s.mentions("select") {
		return nil
	}
	for _, n := range s.names(kind) {
		if n.ours {
			names = append(names, catalog.Fold(n.name))
		}
	}
	return names
}

// inventsValues reports whether a statement adds a column that each server would fill in its own way.
func (s statement) inventsValues() bool {
	_, clauses := s.tableClauses()
	return s.at(0).Is("alter") && slices.ContainsFunc(clauses, func(c statement) bool {
		if c.at(0).Is("modify", "change", "alter", "drop", "rename") {
			return false
		}
		for c.at(0).Is("add", "column", "if", "not", "exists") {
			c = c.from(1)
		}
		numbers := c.from(1).has("auto_increment", "serial") && !c.has("=")
		return numbers || c.after("default").mentions("uuid", "uuid_short", "sys_guid", "rand", "random_bytes", "sysdate", "user", "current_user", "connection_id")
	})
}

var numberedName = regexp.MustCompile(`_\d+$`)

// namesDoubtfulIndex is given Varve's SHOW CREATE TABLE. The source does not show which index it has made for a foreign key, so a copy
// keeps that one when another can serve. The source drops it, and the next with no name of its own is then a there, and a_2 in Varve.
func (s statement) namesDoubtfulIndex(create statement) bool {
	indexes, foreign := map[string]string{}, map[string]bool{}
	for _, part := range create.inside().list() {
		if part.at(2).Is("foreign") {
			foreign[part.inside().normalized()] = true
		} else if part.has("key") {
			indexes[catalog.Fold(part.after("key").at(0).Value())] = part.inside().normalized()
		}
	}
	for i, t := range s.tokens {
		if t.Is("index", "key", "constraint") && s.at(i-1).Is("drop", "rename", "alter") {
			first := numberedName.ReplaceAllString(catalog.Fold(s.at(s.skipCondition(i+1)).Value()), "")
			if foreign[indexes[first]] && indexes[first+"_2"] != "" {
				return true
			}
		}
	}
	return false
}

func (f *follower) isAstray(name string) bool { return slices.Contains(f.astray, catalog.Fold(name)) }

// passOverAstray takes out of a batch what is about such objects. It fails if others go astray with the batch's DDL.
func (f *follower) passOverAstray(b *batch) error {
	b.changes = slices.DeleteFunc(b.changes, func(c change) bool { return f.isAstray(c.Table) })
	def := b.definition
	if def == nil {
		return nil
	}
	s, used := def.lexed(), slices.Clone(def.names)
	for i, t := range s.tokens {
		if t.Is("references") {
			used = append(used, s.nameAt(i+1).name)
		}
	}
	switch {
	case def.names != nil && !slices.ContainsFunc(def.names, func(name string) bool { return !f.isAstray(name) }):
		b.definition = nil
	case def.refusal != nil || slices.ContainsFunc(used, f.isAstray):
		return stoppedAt(f.sent, def.failed(cmp.Or(def.refusal, errUsesAstray)))
	}
	return nil
}

// noteAstray precedes another attempt, which will find the names in the note.
func (f *follower) noteAstray(ctx context.Context, ddl *unfollowed) error {
	tables, err := f.target.linkedTables(ctx)
	if err != nil {
		return err
	}
	names := slices.Clone(f.astray)
	for next := ddl.names; len(next) > 0; next = next[1:] {
		if slices.Contains(names, next[0]) {
			continue
		}
		names = append(names, next[0])
		for _, to := range cmp.Or(tables[next[0]], &table{}).cascades {
			next = append(next, to.child)
		}
	}
	return cmp.Or(f.beginAnew(ctx, names), fmt.Errorf("%w to copy %s again: %v", errTryAgain, strings.Join(names, ", "), ddl))
}

// beginAnew replaces the note by one in which nothing has been compared.
func (f *follower) beginAnew(ctx context.Context, astray []string) error {
	note, _ := json.Marshal(comparison{Since: f.Progress().Position, Tables: map[string]*tableComparison{}, Astray: astray})
	return f.target.run(ctx, &inbound.Step{Verb: inbound.Note, Note: note}, forRows)
}

func (f *follower) onlyAstray(objects []object) []object {
	return slices.DeleteFunc(slices.Clone(objects), func(o object) bool { return o.kind == "DATABASE" || !f.isAstray(o.name) && !f.isAstray(o.table) })
}

// copyAgain precedes another attempt, even if it succeeds.
func (f *follower) copyAgain(ctx context.Context) error {
	names := strings.Join(f.astray, ", ")
	f.report(func(p *Progress) { p.Obstacle = fmt.Errorf("copying %s again", names) })
	ours, err := f.target.objects(ctx)
	if err = cmp.Or(err, f.dropAll(ctx, f.onlyAstray(ours))); err != nil {
		return err
	}
	s := snapshot{ctx: ctx, followed: true}
	defer s.close()
	theirs, err := f.definitions(ctx, f.source)
	if err == nil {
		err = f.takeSnapshot(ctx, &s, theirs, f.onlyAstray(theirs))
	}
	if err != nil {
		return ofSource(err)
	} else if err := f.applyLog(ctx, s.position, nil); err != nil {
		return err
	}
	return cmp.Or(stoppedAt(s.position, f.copyAstray(ctx, &s, f.onlyAstray(theirs))), fmt.Errorf("%w: %s copied again", errTryAgain, names))
}

// copyAstray follows the last of the log before a snapshot, which may not have been worth a commit.
func (f *follower) copyAstray(ctx context.Context, s *snapshot, objects []object) error {
	if err := f.target.run(ctx, &inbound.Step{Verb: inbound.Apply, From: f.sent, To: s.position}, forRows); err != nil {
		return err
	}
	f.report(func(p *Progress) { p.Position = s.position })
	tables, err := f.source.tables(ctx)
	if err != nil {
		return ofSource(err)
	}
	maps.DeleteFunc(tables, func(name string, _ *table) bool { return !f.isAstray(name) })
	if problems, err := f.createAll(ctx, objects); err != nil || problems != nil {
		return cmp.Or[error](err, &problems)
	} else if err := f.copyTables(ctx, s, tables); err != nil {
		return err
	}
	return f.beginAnew(ctx, nil)
}
