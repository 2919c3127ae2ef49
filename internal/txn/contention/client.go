package contention

import (
	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
)

const (
	// A Client remembers the first rowsPerTransaction rows that each of its last
	// recentTransactions locked, and any that they had to queue for.
	recentTransactions, rowsPerTransaction = 8, 4
	// These stand for a gap that is longer than it remembers, and for a client too new to have one.
	longGap, unknownGap = recentTransactions, 0
)

// Client is one connection's recent past, which tells load shedding whether the connection is
// shared with other work. Give the same Client to each of the connection's transactions in turn.
type Client struct {
	// Patient says that the client would rather wait in any queue than be turned away.
	Patient bool
	// Connections returns how many clients its database has. It must not be nil.
	Connections func() int

	transactions uint64 // how many it has begun
	rows         [recentTransactions][rowsPerTransaction]rowID

	shedFrom *hotRow // until the next transaction shows whether the client comes straight back
	shedIn   uint64  // the transaction that was turned away
}

// rowID is the hash of a key. Zero means none.
type rowID uint32

func idOf(span kv.Span) rowID { return rowID(xxh3.Hash(span.Start)) | 1 }

func (c *Client) begin() {
	if c == nil {
		return
	}
	c.transactions++
	c.rows[c.transactions%recentTransactions] = [rowsPerTransaction]rowID{}
}

// noteShed records that the latest transaction has been turned away.
func (c *Client) noteShed(from *hotRow) {
	c.reportSequel()
	c.shedFrom, c.shedIn = from, c.transactions
}

// reportSequel comes at the end of a transaction. If the one before was turned
// away from a row, it tells the row whether this one wanted it too. It must not wait for a
// commit to be durable, or in a storm of retries only the bad news would arrive in time.
func (c *Client) reportSequel() {
	if c != nil && c.shedFrom != nil && c.transactions > c.shedIn {
		c.shedFrom.noteSequel(c.wanted(c.shedFrom.id, 0))
		c.shedFrom = nil
	}
}

// noteRow records that the latest transaction wants a row.
func (c *Client) noteRow(id rowID, evenIfFull bool) {
	rows := &c.rows[c.transactions%recentTransactions]
	for i, row := range rows {
		if row == id || row == 0 {
			rows[i] = id
			return
		}
	}
	if evenIfFull {
		rows[len(rows)-1] = id
	}
}

// wanted reports whether the client asked for a row this many transactions before the latest.
func (c *Client) wanted(id rowID, ago uint64) bool {
	for _, row := range &c.rows[(c.transactions-ago)%recentTransactions] {
		if row == id {
			return true
		}
	}
	return false
}

// gap returns how many transactions ago the client last asked for a row.
func (c *Client) gap(id rowID) int {
	for ago := range min(c.transactions, recentTransactions) {
		if ago > 0 && c.wanted(id, ago) {
			return int(ago)
		}
	}
	if c.transactions < recentTransactions {
		return unknownGap
	}
	return longGap
}
