package workmem

// SpareBytes is the most that a statement should hold only to go faster. It is too little to make the session worth evicting.
func (a *Account) SpareBytes() int64 { return a.pool.bytes / 20 }
