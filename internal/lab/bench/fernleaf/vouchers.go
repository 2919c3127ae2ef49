package fernleaf

import (
	"context"
	"math/big"
	"math/bits"
	"time"
)

const (
	insertVoucher = "INSERT INTO vouchers (id, code) VALUES (?, ?)"

	// All ids are from firstVoucher on, and all codes from firstCode to twice that, so that all have one length.
	firstVoucher, firstCode = 1 << 36, 1 << 62
	maxGeneratedVouchers    = 1 << 34
	// shuffle is a prime above maxGeneratedVouchers. Multiplying by it permutes the generated vouchers.
	shuffle = 1_099_511_627_791
	// One insert in takenEvery first tries a code that a generated voucher has.
	takenEvery = 200
)

func multiplyModulo(a, b, modulus int64) int64 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return int64(bits.Rem64(high, low, uint64(modulus)))
}

// unshuffle returns the number by which multiplying undoes shuffle.
func unshuffle(vouchers int64) int64 {
	if vouchers <= 1 {
		return 0
	}
	return new(big.Int).ModInverse(big.NewInt(shuffle), big.NewInt(vouchers)).Int64()
}

// codeAt returns the code in a place, from 0, of the generated index. Those codes are even.
func (w *world) codeAt(place int64) int64 {
	gap := firstCode / w.GeneratedVouchers &^ 1
	return firstCode + place*gap + w.random(codeStream, place).Int64N(gap)&^1
}

// voucherAt returns which generated voucher, from 0, has the code in a place.
func (w *world) voucherAt(place int64) int64 {
	return multiplyModulo(place, w.unshuffle, w.GeneratedVouchers)
}

func (w *world) voucherCode(i int64) int64 {
	return w.codeAt(multiplyModulo(i, shuffle, w.GeneratedVouchers))
}

// newVoucher returns the voucher that a run inserts with a number. Its code is odd, and no other has it.
func (w *world) newVoucher(number int64) (id, code int64) {
	const goldenRatio = 0x9e3779b97f4a7c15
	scattered := (uint64(number) + w.Seed) * goldenRatio % (firstCode / 2)
	return firstVoucher + w.GeneratedVouchers + number, firstCode + 2*int64(scattered) + 1
}

func (d *driver) sendVoucher(ctx context.Context, due time.Time) error {
	number := d.sales.Add(1)
	id, code := d.newVoucher(number)
	var inDoubt doubt
	return d.sendSimple(ctx, due, func(c *conn) error {
		if number%takenEvery == 0 && d.GeneratedVouchers > 0 && !inDoubt.exists {
			if err := d.tryTakenCode(c, id); err != nil {
				return err
			}
		}
		return d.commitOnce(c, &inDoubt, func() error { return c.changeOne(insertVoucher, id, code) })
	})
}

// tryTakenCode checks that the server finds a duplicate which it has never read.
func (r *run) tryTakenCode(c *conn, id int64) error {
	taken := r.codeAt(r.random(saleStream, id).Int64N(r.GeneratedVouchers))
	_, err := c.exec(insertVoucher, id, taken)
	switch {
	case err == nil:
		return wrong("a second voucher was given the code %d", taken)
	case codeOf(err) == duplicateKey:
		return nil
	}
	return err
}

func (r *run) auditVouchers(c *conn, _ *tenant, first, last int64) error {
	var code int64
	offset, _ := r.newVoucher(0)
	const query = "SELECT id, code FROM vouchers WHERE id BETWEEN ? AND ? ORDER BY id"
	return expectRows(c, query, offset+first, offset+last, nil, []any{&code}, func(id int64) error {
		if _, want := r.newVoucher(id - offset); code != want {
			return wrong("voucher %d has the code %d, not %d", id, code, want)
		}
		return nil
	})
}
