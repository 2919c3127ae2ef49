package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

// Format is the envelope, around JSON, of the links of every chain.
var Format = codec.Format{Magic: "VBAK", Version: 1}

// Link is what makes an object part of a chain.
type Link struct {
	Number  uint64         `json:"number"`
	Nonce   string         `json:"nonce"`
	Written base.Timestamp `json:"written"`
}

func (l *Link) link() *Link { return l }

// chain is a series of objects, like a database's manifests: numbered from 1, never deleted, and each
// created by someone who has read the one before. The zero M stands for the one before the first.
type chain[M any, P interface {
	*M
	link() *Link
}] struct {
	store  *Store
	prefix string
}

// errOvertaken means that somebody else has created the next link.
var errOvertaken = errors.New("the backup has been changed by another process")

func (c chain[M, P]) name(number uint64) string { return fmt.Sprintf("%s%016x", c.prefix, ^number) }

func (c chain[M, P]) decodeInto(number uint64, into *P) func([]byte) error {
	return func(data []byte) error {
		*into = new(M)
		err := manifest.DecodeJSON(Format, data, *into)
		if got := (*into).link().Number; err == nil && got != number {
			return fmt.Errorf("holds number %d", got)
		}
		return err
	}
}

// read returns a link that is known to exist.
func (c chain[M, P]) read(ctx context.Context, number uint64) (m P, err error) {
	if number == 0 {
		return new(M), nil
	}
	_, err = c.store.Backups.Read(ctx, c.name(number), objstore.Range{}, c.decodeInto(number, &m))
	return m, err
}

// began returns when the first link was written, which is known to exist.
func (c chain[M, P]) began(ctx context.Context) (base.Timestamp, error) {
	first, err := c.read(ctx, 1)
	if err != nil {
		return 0, err
	}
	return first.link().Written, nil
}

func (c chain[M, P]) readAll(ctx context.Context) error {
	last, err := c.newest(ctx)
	if err != nil {
		return err
	}
	var reads errgroup.Group
	reads.SetLimit(parallelArchives)
	for number := range last.link().Number {
		reads.Go(func() error {
			_, err := c.read(ctx, number)
			return err
		})
	}
	return reads.Wait()
}

// peek returns nil for a link that does not seem to exist.
func (c chain[M, P]) peek(ctx context.Context, number uint64) (m P, err error) {
	_, err = c.store.Backups.Peek(ctx, c.name(number), objstore.Range{}, c.decodeInto(number, &m))
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, nil
	}
	return m, err
}

// recent returns the newest link that a listing shows, or the hinted one if that is newer and is there.
// It asks for no name that is about to be created, so it makes the store cache no 404.
func (c chain[M, P]) recent(ctx context.Context, hint uint64) (P, error) {
	entries, err := c.store.Backups.List(ctx, c.prefix, "", 1)
	if err != nil {
		return nil, err
	}
	var listed uint64
	if len(entries) > 0 {
		if countdown, err := strconv.ParseUint(strings.TrimPrefix(entries[0].Name, c.prefix), 16, 64); err == nil {
			listed = ^countdown
		}
	}
	if hint > listed {
		if m, err := c.peek(ctx, hint); m != nil || err != nil {
			return m, err
		}
	}
	return c.read(ctx, listed)
}

// newest returns the newest link that it can find. Only creating the next proves that there is no newer one.
func (c chain[M, P]) newest(ctx context.Context) (P, error) {
	m, err := c.recent(ctx, 0)
	for step := uint64(1); err == nil && step > 0; {
		var later P
		if later, err = c.peek(ctx, m.link().Number+step); later != nil {
			m, step = later, step*2
		} else {
			step /= 2
		}
	}
	return m, err
}

// Look says how to find the last link of a chain. A listing may lack it, and a 404 may have been cached for it.
type Look bool

const (
	// Glance only reads, and so may miss what was stored after the last AwaitFresh.
	Glance Look = false
	// Prove adds a link that changes nothing.
	Prove Look = true
)

// last is newest, proved if need be by a copy of that link, from which repeat removes what must not be said twice.
func (c chain[M, P]) last(ctx context.Context, look Look, repeat func(P)) (P, error) {
	m, err := c.newest(ctx)
	for again := err == nil && look == Prove && m.link().Number > 0; again; again = err == errOvertaken {
		repeat(m)
		m, err = c.extend(ctx, *m)
	}
	return m, err
}

// extend creates the link after m, with m's contents. With errOvertaken it returns the one that has that number.
func (c chain[M, P]) extend(ctx context.Context, m M) (P, error) {
	l := P(&m).link()
	*l = Link{Number: l.Number + 1, Nonce: rand.Text(), Written: c.store.after(0)}
	body, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	var winner P
	err = c.store.Backups.Create(objstore.WithPriority(ctx, objstore.PriorityLog), c.name(l.Number),
		codec.End(append(Format.Begin(len(body)), body...)), c.decodeInto(l.Number, &winner))
	if errors.Is(err, objstore.ErrExists) {
		return winner, errOvertaken
	}
	return &m, err
}

// update extends the chain by an edited copy of its last link, unless edit says that there is no need.
func (c chain[M, P]) update(ctx context.Context, edit func(P) (changed bool)) (P, error) {
	last, err := c.recent(ctx, 0)
	for err == nil || err == errOvertaken {
		next := *last
		if !edit(&next) {
			return last, nil
		}
		if last, err = c.extend(ctx, next); err == nil {
			break
		}
	}
	return last, err
}

// lastWhere bisects for the last link, up to a given one, of which something is true. That must be true of a prefix of the chain.
func (c chain[M, P]) lastWhere(ctx context.Context, upTo P, holds func(P) bool) (P, error) {
	if holds(upTo) {
		return upTo, nil
	}
	found := P(new(M))
	for above := upTo.link().Number; found.link().Number+1 < above; {
		m, err := c.read(ctx, (found.link().Number+above)/2)
		switch {
		case err != nil:
			return nil, err
		case holds(m):
			found = m
		default:
			above = m.link().Number
		}
	}
	return found, nil
}
