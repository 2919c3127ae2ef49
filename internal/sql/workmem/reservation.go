package workmem

import "context"

// Reservation is what one part of a statement holds of an Account.
type Reservation struct {
	account *Account
	bytes   int64
}

// Reserve returns an empty reservation.
func (a *Account) Reserve() Reservation { return Reservation{account: a} }

// Add waits until the reservation may hold more.
func (r *Reservation) Add(ctx context.Context, bytes int64) error {
	if bytes == 0 { // Hold would still fail if the session is over its budget
		return nil
	}
	err := r.account.Hold(ctx, bytes)
	if err == nil {
		r.bytes += bytes
	}
	return err
}

// Bytes returns how much it holds.
func (r *Reservation) Bytes() int64 { return r.bytes }

// Release gives all of it back.
func (r *Reservation) Release() {
	r.account.Release(r.bytes)
	r.bytes = 0
}
