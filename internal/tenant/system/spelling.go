package system

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"

	"github.com/varvedb/varve/internal/txn"
)

// Names are compared without regard to case, but a client may take Acme and acme for two tenants, as MySQL on Linux does.
// So a name has one spelling: its database's or, while it has no database, that of the grants on it. Whatever
// creates, selects, defines, drops, copies or grants a database must use that spelling. See journal/names.md.

// SpellingError is a database's name that matches another only by folding.
type SpellingError struct {
	Given, Stored string
	Granted       bool // no database has the name, but there are grants on it
}

func (e *SpellingError) Error() string {
	if e.Granted {
		return fmt.Sprintf("Database name '%s' differs only in case from '%s', on which there are grants. Spell it so, choose another name, or revoke those grants", e.Given, e.Stored)
	}
	return fmt.Sprintf("Database name '%s' differs only in case from '%s'. Spell it so if that is the one you mean, or else choose another name", e.Given, e.Stored)
}

// CheckSpelling returns a *SpellingError if two names are the same but for their case.
func CheckSpelling(given, stored string) error {
	if given != stored && SameName(given, stored) {
		return &SpellingError{Given: given, Stored: stored}
	}
	return nil
}

// Granted lists the names of the databases on which, or on whose objects, some account has a grant.
type Granted func(Accounts) iter.Seq[string]

// ReadGrantsWith tells the cache how to read the accounts, which only SQL understands.
func (c *Cache) ReadGrantsWith(granted Granted) { c.granted.Store(&granted) }

// CheckName returns a *SpellingError if a name, which is to be given to a database or granted, has another spelling already.
func (c *Cache) CheckName(state *State, name string) error {
	if d, ok := state.Lookup(name); ok {
		return CheckSpelling(name, d.Name)
	}
	if granted := c.granted.Load(); granted != nil {
		for other := range (*granted)(state.Accounts) {
			if CheckSpelling(name, other) != nil {
				return &SpellingError{Given: name, Stored: other, Granted: true}
			}
		}
	}
	return nil
}

// checkSpellings fails a change if, since CheckName passed it, a database or a grant may have got another spelling of its name.
func checkSpellings(ctx context.Context, t *txn.Txn, h header, change Change) error {
	if change.AccountsSeen != 0 && change.AccountsSeen != h.Accounts {
		return ErrStale
	}
	if change.Granted == "" {
		return nil
	}
	value, err := t.Get(ctx, nameKey(change.Granted), txn.Access{})
	if err != nil || !value.Exists() {
		return err
	}
	var d Database
	if err := json.Unmarshal(value.Data(), &d); err != nil || d.Name == change.Granted {
		return err
	}
	return ErrStale
}
