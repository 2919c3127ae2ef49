package fernleaf

import (
	"context"
	"fmt"
	"time"
)

const (
	takeFromStock = "UPDATE prints SET stock = stock - 1 WHERE id = ? AND stock > 0"
	insertBid     = "INSERT INTO bids (id, won) VALUES (?, ?)"
	onlyPrint     = 1
)

// firstStock runs out shortly before the run ends.
func (c Config) firstStock() int64 { return int64(0.9 * c.Rate * (c.Warmup + c.Duration).Seconds()) }

func (r *run) prepareStock(ctx context.Context) error {
	return r.execute(ctx, r.tenants[0].pool,
		"CREATE TABLE IF NOT EXISTS prints (id BIGINT PRIMARY KEY, stock INT NOT NULL)",
		"CREATE TABLE IF NOT EXISTS bids (id BIGINT PRIMARY KEY, won INT NOT NULL)",
		fmt.Sprintf("REPLACE INTO prints VALUES (%d, %d)", onlyPrint, r.firstStock()))
}

// sendBid tries to take a print, and records what it was told.
func (d *driver) sendBid(ctx context.Context, due time.Time) error {
	number, inDoubt := d.sales.Add(1), doubt{}
	return d.sendSimple(ctx, due, func(c *conn) error {
		return d.commitOnce(c, &inDoubt, func() error {
			result, err := c.exec(takeFromStock, onlyPrint)
			if err != nil {
				return err
			}
			won, _ := result.RowsAffected()
			return c.changeOne(insertBid, number, won)
		})
	})
}

func (r *run) auditStock(c *conn, _ *tenant, _, _ int64) error {
	var left, bids, won int64
	const query = "SELECT stock, (SELECT COUNT(*) FROM bids), (SELECT COUNT(*) FROM bids WHERE won) FROM prints WHERE id = ?"
	if err := c.get(query, onlyPrint, &left, &bids, &won); err != nil {
		return err
	}
	if stock, sent := r.firstStock(), r.sales.Load(); bids != sent || won != min(sent, stock) || left != stock-won {
		return wrong("%d bids were made for %d prints, but %d are recorded, %d won, and %d prints are left", sent, stock, bids, won, left)
	}
	return nil
}
