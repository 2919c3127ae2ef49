package movein

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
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
	names   []string
	renames bool // a table or a column, and so changes the foreign keys of all its children
}

// failed returns an *unfollowed, unless the cause will pass, or a new copy would not cure it.
func (d *definition) failed(cause error) error {
	err := fmt.Errorf("%w: %.200q", cause, d.Text)
	if isTransient(cause) || errors.Is(cause, context.Canceled) || d.names == nil {
		return err
	}
	return &unfollowed{err, d.names, d.renames()}
}

func (d *definition) renames() bool { return d.lexed().has("rename", "change") }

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

// misfollowed returns the tables that the log has altered, and that go on differing.
func (c *comparer) misfollowed() (names []string) {
	for _, name := range slices.Sorted(maps.Keys(c.done.Altered)) {
		differs := slices.Contains(c.schemata.differing, name)
		for _, times := range cmp.Or(c.done.Tables[name], &tableComparison{}).Suspects {
			differs = differs || times >= lastingDifference
		}
		if differs {
			names = append(names, name)
		}
	}
	return names
}

// blameDDL returns an *unfollowed if a batch has failed at a row of a table that the log has altered.
func (c *comparer) blameDDL(b *batch, err error) error {
	const rowNotFound, duplicateKey, checkViolated = 1032, 1062, 3819
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, change := range b.changes {
		code, name := importer.CodeOf(err), catalog.Fold(change.Table)
		if c.altered[name] && (code == checkViolated || (code == rowNotFound || code == duplicateKey) && strings.Contains(catalog.Fold(err.Error()), "'"+name+"'")) {
			return &unfollowed{error: err, names: []string{name}}
		}
	}
	return err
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
	changed := slices.Clone(def.names)
	if def.renames() {
		changed = append(changed, f.children.of(def.names)...)
	}
	switch {
	case changed != nil && !slices.ContainsFunc(changed, func(name string) bool { return !f.isAstray(name) }):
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
	if ddl.renames {
		children, err := f.target.children(ctx)
		if err != nil {
			return err
		}
		ddl.names = append(ddl.names, children.of(ddl.names)...)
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
	for _, name := range astray {
		delete(f.altered, name)
	}
	note, _ := json.Marshal(comparison{Since: f.Progress().Position, Tables: map[string]*tableComparison{}, Astray: astray, Altered: f.altered})
	return f.target.run(ctx, &inbound.Step{Verb: inbound.Note, Note: note}, forRows)
}

func (f *follower) onlyAstray(objects []object) []object {
	return slices.DeleteFunc(slices.Clone(objects), func(o object) bool { return o.kind == "DATABASE" || !f.isAstray(o.name) && !f.isAstray(o.table) })
}

// copyAgain precedes another attempt, even if it succeeds.
func (f *follower) copyAgain(ctx context.Context) (err error) {
	names := strings.Join(f.astray, ", ")
	f.report(func(p *Progress) { p.Obstacle = fmt.Errorf("copying %s again", names) })
	ours, err := f.target.objects(ctx)
	if err = cmp.Or(err, f.dropAll(ctx, f.onlyAstray(ours))); err != nil {
		return err
	} else if f.children, err = f.target.children(ctx); err != nil {
		return err
	}
	s := newSnapshot(ctx, true)
	ctx = s.ctx
	defer func() { err = s.close(err) }()
	theirs, err := f.definitions(ctx, f.source)
	if err == nil {
		err = f.takeSnapshot(ctx, s, theirs, f.onlyAstray(theirs), true)
	}
	if err != nil {
		return ofSource(err)
	} else if err := f.applyLog(ctx, s.position, nil); err != nil {
		return err
	}
	return cmp.Or(stoppedAt(s.position, f.copyAstray(ctx, s, f.onlyAstray(theirs))), fmt.Errorf("%w: %s copied again", errTryAgain, names))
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
