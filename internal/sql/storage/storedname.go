package storage

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/txn"
)

// Spellings returns the SpellingsOf what has a name. It is no part of any session's transaction.
func (d *Database) Spellings(ctx context.Context, name string) ([]string, error) {
	if d.outline != nil {
		return d.outline.Spellings(name)
	}
	var e catalog.Entry
	_, err := d.m.Run(ctx, txn.Options{ReadOnly: true}, func(tx *txn.Txn) error {
		stored, err := tx.Get(ctx, catalog.EntryKey(name), txn.Access{})
		if err != nil {
			return err
		}
		return catalog.Decode(stored, &e)
	})
	return SpellingsOf(e), err
}

// Spellings is that of a Database.
func (o *Outline) Spellings(name string) ([]string, error) {
	var e catalog.Entry
	err := catalog.Decode(o.get(catalog.EntryKey(name)), &e)
	return SpellingsOf(e), err
}

// SpellingsOf returns the stored name of a table or a view, if the entry has one. A view also
// answers to the name that it was made under, since release 0.2.0 listed every view in lower case.
func SpellingsOf(e catalog.Entry) []string {
	if e.Name() == "" {
		return nil
	}
	if e.View != nil {
		if st, err := parse.ParseOne(e.View.Create, parserOptions(e.View.SQLMode)); err == nil {
			return slices.Compact([]string{e.Name(), TypedName(st)})
		}
	}
	return []string{e.Name()}
}

// TypedName returns the name in a CREATE VIEW as it is spelled there. The tree has it in lower case.
func TypedName(st *parse.Statement) string {
	end := st.Header().Name.End
	return st.Tokens[slices.IndexFunc(st.Tokens, func(t parse.Token) bool { return t.End() == end })].Value()
}
