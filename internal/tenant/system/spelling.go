package system

import (
	"context"
	"encoding/json"
	"fmt"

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

// Granted returns another spelling of a database's name on which, or on whose objects, some account has a grant, or else "".
type Granted func(accounts Accounts, name string) string

// ReadGrantsWith tells the cache how to read the accounts, which only SQL understands.
func (c *Cache) ReadGrantsWith(granted Granted) { c.granted.Store(&granted) }

// CheckName returns a *SpellingError if a name, which is to be given to a database or granted, has another spelling already.
func (c *Cache) CheckName(state *State, name string) error {
	return c.CheckNameAgainst(state, state.Accounts, name)
}

// CheckNameAgainst is CheckName for a caller that is Noting what it reads of the state's accounts.
func (c *Cache) CheckNameAgainst(state *State, accounts Accounts, name string) error {
	if d, ok := state.Lookup(name); ok {
		return CheckSpelling(name, d.Name)
	}
	return c.checkGrants(accounts, name)
}

func (c *Cache) checkGrants(accounts Accounts, name string) error {
	if granted := c.granted.Load(); granted != nil {
		if other := (*granted)(accounts, name); other != "" {
			return &SpellingError{Given: name, Stored: other, Granted: true}
		}
	}
	return nil
}

// keepSpellings makes a change fail if, since CheckName passed it, a name that it gives has been granted in another spelling.
func (c *Cache) keepSpellings(state *State, change *Change) {
	for _, d := range change.Link {
		c.checkGrants(state.Accounts.Noting(&change.Seen), d.Name) // for what it reads
		if len(state.Accounts.Data) > 0 {
			change.AccountsSeen = state.Accounts.Version
		}
	}
}

// checkGranted fails a grant if, since CheckName passed it, a database has got another spelling of its name.
func checkGranted(ctx context.Context, w *writer, change Change) error {
	if change.Granted == "" {
		return nil
	}
	value, err := w.txn.Get(ctx, nameKey(change.Granted), txn.Access{})
	if err != nil || !value.Exists() {
		return err
	}
	var d Database
	if err := json.Unmarshal(value.Data(), &d); err != nil || d.Name == change.Granted {
		return err
	}
	return ErrStale
}
