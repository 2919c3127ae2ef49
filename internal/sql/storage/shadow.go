package storage

import "github.com/varvedb/varve/internal/txn"

// NewShadow returns a database through which a copy of a statement reads d's schema and rows: see package runahead.
// Like that of a temporary table, it has no Manager, and shares no counter, table lock or decoded description with d.
// Its Session must give it the transactions of the txn.Shadow.
func (d *Database) NewShadow() (*Database, *txn.Shadow) {
	shadow := newPrivate(d.name, 0)
	shadow.shadow = d.m.NewShadow()
	return shadow, shadow.shadow
}
