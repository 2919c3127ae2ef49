package fernleaf

import (
	"context"
	"database/sql"
	"errors"
)

// SaleForm is how a sale of the mix reaches the server. Each form does the same work.
type SaleForm string

const (
	// Interactive waits for the reply to each statement, so it holds the photo's row for five round trips.
	Interactive SaleForm = "interactive"
	// OneCall is a procedure that begins and commits.
	OneCall SaleForm = "call"
	// OnePacket is one text with every statement from BEGIN to COMMIT.
	OnePacket SaleForm = "packet"
)

var saleForms = []SaleForm{Interactive, OneCall, OnePacket}

const (
	dropSell   = "DROP PROCEDURE IF EXISTS sell"
	callSell   = "CALL sell(?, ?, ?, ?, ?, ?)"
	createSell = `CREATE PROCEDURE sell(p_order BIGINT, p_key BIGINT, p_photo BIGINT, p_buyer BIGINT, p_royalty BOOL, p_image LONGBLOB)
BEGIN
	DECLARE v_owner, v_price, v_sold BIGINT;
	DECLARE v_title VARCHAR(100);
	START TRANSACTION;
	SELECT owner, price, title, sold INTO v_owner, v_price, v_title, v_sold FROM photos WHERE id = p_key FOR UPDATE;
	UPDATE photos SET sold = v_sold + 1 WHERE id = p_key;
	INSERT INTO orders (id, photo, edition, buyer, price, placed) VALUES (p_order, p_photo, v_sold + 1, p_buyer, v_price, NOW(6));
	IF p_image IS NOT NULL THEN
		INSERT INTO images (licence, image) VALUES (p_order, p_image);
	END IF;
	IF p_royalty THEN
		UPDATE accounts SET balance = balance + v_price WHERE id = v_owner;
	END IF;
	UPDATE customers SET spent = spent + v_price WHERE id = p_buyer;
	COMMIT;
	SELECT v_owner, v_price, v_title, v_sold;
END`
)

// sellWhole is commitOnce for a sale that takes one round trip.
func (r *run) sellWhole(c *conn, t *tenant, tx transaction, inDoubt *doubt) error {
	var (
		p     photo
		sold  int64
		count = &t.counts[tx.photoID]
		least = count.least()
	)
	err := r.sendWhole(c, tx, &p.owner, &p.price, &p.title, &sold)
	switch {
	case errors.Is(err, sql.ErrNoRows):
		return wrong("the sale returned no row")
	case codeOf(err) == duplicateKey:
		return resolveDoubt(c, *inDoubt, err)
	case err != nil:
		r.noteDoubt(inDoubt, err, nil)
		return err
	}
	return errors.Join(count.check("sales of photo", tx.photoID, least, sold), r.checkPhoto(tx.photoID, p))
}

// sendWhole scans into dest the photo as the sale found it.
func (r *run) sendWhole(c *conn, tx transaction, dest ...any) error {
	query, args := callSell, []any{tx.number, r.photoKey(tx.photoID), tx.photoID, tx.customer, !tx.featured, tx.image}
	if r.Sale == OnePacket {
		query, args = r.packet(tx)
	} else if c.prepared != nil {
		stmt, err := c.statement(query)
		if err != nil {
			return err
		}
		return stmt.QueryRow(args...).Scan(dest...)
	}
	return c.raw.QueryRowContext(context.Background(), query, args...).Scan(dest...)
}

func (r *run) packet(tx transaction) (text string, args []any) {
	add := func(statement string, more ...any) { text, args = text+statement+"; ", append(args, more...) }
	add("BEGIN")
	add("SELECT owner, price, title, sold INTO @owner, @price, @title, @sold FROM photos WHERE id = ? FOR UPDATE", r.photoKey(tx.photoID))
	add("UPDATE photos SET sold = @sold + 1 WHERE id = ?", r.photoKey(tx.photoID))
	add("INSERT INTO orders (id, photo, edition, buyer, price, placed) VALUES (?, ?, @sold + 1, ?, @price, NOW(6))", tx.number, tx.photoID, tx.customer)
	if tx.image != nil {
		add(insertImage, tx.number, tx.image)
	}
	if !tx.featured {
		add("UPDATE accounts SET balance = balance + @price WHERE id = @owner")
	}
	add("UPDATE customers SET spent = spent + @price WHERE id = ?", tx.customer)
	return text + "COMMIT; SELECT @owner, @price, @title, @sold", args
}
