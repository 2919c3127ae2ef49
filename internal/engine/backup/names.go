package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/base"
)

// holders lists the databases that have been backed up under one name, in the order in which they were entered.
type holders struct {
	Link
	Name      string            `json:"name"`
	Databases []base.DatabaseID `json:"databases"`
}

func (s *Store) holders(name string) chain[holders, *holders] {
	return chain[holders, *holders]{s, fmt.Sprintf("name/%.16x/", sha256.Sum256([]byte(name)))}
}

// enterName comes before the first manifest with that name.
func (s *Store) enterName(ctx context.Context, name string, id base.DatabaseID) error {
	_, err := s.holders(name).update(ctx, func(h *holders) bool {
		listed := slices.Contains(h.Databases, id)
		h.Name, h.Databases = name, append(slices.Clip(h.Databases), id)
		return !listed
	})
	return err
}

// Naming has the times at which each of some names stood for a database. A name stands for its holder until
// another has got it, so a period that has no end yet lasts until End. While a name is passing, it stands for both.
type Naming map[string]Periods

// following returns what is known from an earlier Naming, which was true up to known, and from n, which is
// true after forgotten. Of the times in between nothing is known: a name may have gone, and come back.
func (n Naming) following(earlier Naming, known, forgotten base.Timestamp) Naming {
	all := Naming{}
	for name, periods := range earlier {
		all.add(name, periods, Period{0, min(known, forgotten)})
	}
	for name, periods := range n {
		all.add(name, periods, Period{forgotten + 1, End})
	}
	return all
}

func (n Naming) add(name string, later Periods, within Period) {
	for _, p := range later {
		p = Period{max(p.From, within.From), min(p.Until, within.Until)}
		switch {
		case p.From > p.Until:
		case len(n[name]) > 0 && p.From-1 <= n[name].Until():
			n[name][len(n[name])-1].Until = max(p.Until, n[name].Until())
		default:
			n[name] = append(n[name], p)
		}
	}
}

// holder is a database that has been entered under a name. Its Latest is nil if no round of it has ended.
type holder struct {
	*Manifest
	id base.DatabaseID
	// entered is when it was entered, by when it had got the name. It is zero for the first.
	entered base.Timestamp
}

// mayHave reports whether its last round does not say that a name had passed to another.
func (h holder) mayHave(name string) bool { return h.Naming == nil || h.Naming[name].Until() == End }

// mayHaveLost reports whether nothing shows that it has had a name since a rival was entered. Without a Naming a later round does
// not, since that may be its last, or under another name.
func (h holder) mayHaveLost(name string, rival holder) bool {
	return rival.entered > h.Periods.Until() ||
		h.Naming == nil && rival.entered > h.entered && (h.Name != name || rival.entered > h.Latest.Archived.Time)
}

// isOutlivedBy reports whether another cluster's database had a name at the same time, and has a later commit.
func (h holder) isOutlivedBy(other holder, name string) bool {
	ignores := func(a, b holder) bool { return a.Naming[name].Until() == End && a.Naming[name].Hold(b.Periods.Until()) }
	return ignores(h, other) && ignores(other, h) && other.Latest.Archived.Time > h.Latest.Archived.Time
}

// got returns when it last got a name, as nearly as is known. The first holder in a cluster has
// had the name from the beginning of time there, but may have come from another cluster.
func (h holder) got(name string) (at base.Timestamp) {
	if periods := h.Naming[name]; len(periods) > 0 {
		at = periods[len(periods)-1].From
	}
	if h.Naming[name] == nil || h.mayHave(name) {
		return max(at, h.entered)
	}
	return at
}

// had reports whether one of some holders is known to have been the only one with a name at a time. Without a Naming
// that is never known: a name can pass to another database, and back, between two rounds.
func (h holder) had(name string, at base.Timestamp, all []holder) bool {
	return h.id.String() == name || h.Naming[name].Hold(at) && !slices.ContainsFunc(all, func(rival holder) bool { return rival.contests(h, name, at) })
}

// contests reports whether it may have had a name at a time in another cluster than that of a holder, which knows nothing of it.
// It does not if it had fallen silent, and the other has been entered and has committed since.
func (h holder) contests(other holder, name string, at base.Timestamp) bool {
	lastSeen := h.Periods.Until()
	claims := h.Naming[name].Hold(at) || h.Naming == nil && h.Name == name
	existed := min(h.Periods[0].From, h.entered) <= at
	isOver := lastSeen < at && other.entered <= at && lastSeen < other.Latest.Archived.Time
	return h != other && claims && existed && !isOver && other.Naming[name].Hold(min(at, lastSeen))
}

// databases returns those that have been entered or, if none has, the one that has the name as its ID.
func (h *holders) databases(name string) []base.DatabaseID {
	if id := new(base.DatabaseID); len(h.Databases) == 0 && id.UnmarshalText([]byte(name)) == nil {
		return []base.DatabaseID{*id}
	}
	return h.Databases
}

// holdersOf returns those that have a backup and those that have none, each in the order in which they last got the name.
func (s *Store) holdersOf(ctx context.Context, name string, look Look) (found, unfinished []holder, _ error) {
	last, err := s.holders(name).last(ctx, look, func(*holders) {})
	if err != nil {
		return nil, nil, err
	}
	for i, id := range last.databases(name) {
		h := holder{id: id}
		if h.Manifest, err = s.Last(ctx, id, look); err == nil && i > 0 {
			h.entered, err = s.whenEntered(ctx, last, i)
		}
		if err != nil {
			return nil, nil, err
		} else if h.Latest == nil {
			unfinished = append(unfinished, h)
		} else {
			found = append(found, h)
		}
	}
	slices.SortStableFunc(found, func(a, b holder) int { return cmp.Compare(a.got(name), b.got(name)) })
	return found, unfinished, nil
}

func (s *Store) whenEntered(ctx context.Context, last *holders, index int) (base.Timestamp, error) {
	chain := s.holders(last.Name)
	link, err := chain.lastWhere(ctx, last, func(h *holders) bool { return len(h.Databases) <= index })
	if err == nil {
		link, err = chain.read(ctx, link.Number+1)
	}
	if err != nil {
		return 0, err
	}
	return link.Written, nil
}

// Found is the backup of the database that a name stood for.
type Found struct {
	*Manifest // the newest, or nil if nothing has been backed up under that name
	// Outdated, unless it is empty, says that the name has passed to a database that has no backup.
	Outdated string
}

// Find returns the backup of the database that had a name at a time, or that has it as its ID.
// For End that is the last to have got the name.
func (s *Store) Find(ctx context.Context, name string, at base.Timestamp, look Look) (Found, error) {
	found, unfinished, err := s.holdersOf(ctx, name, look)
	if len(found) == 0 {
		return Found{}, err
	} else if at == End {
		if err := s.checkNoneCameBack(ctx, name, found); err != nil {
			return Found{}, err
		}
		return lastHolder(name, found, unfinished)
	}
	holding := slices.DeleteFunc(slices.Clone(found), func(h holder) bool { return !h.Periods.Hold(at) })
	if len(holding) == 0 {
		return Found{}, errOutside(at, found...)
	}
	known := slices.DeleteFunc(holding, func(h holder) bool { return !h.had(name, at, found) })
	if len(known) != 1 {
		return Found{}, fmt.Errorf("%w: it has no one database that is known to have been called %q at %v, so give an ID instead: it holds %s", ErrRefused, name, at, describe(found))
	}
	return Found{Manifest: known[0].Manifest}, nil
}

// checkNoneCameBack refuses a name if an earlier holder with no Naming has been backed up under another, and then under this one again.
func (s *Store) checkNoneCameBack(ctx context.Context, name string, found []holder) error {
	last := found[len(found)-1]
	for _, h := range found[:len(found)-1] {
		if h.Naming != nil || last.Naming != nil || h.Name != name || h.Periods.Until() <= last.entered {
			continue
		}
		before, after, err := s.Around(ctx, h.Manifest, last.entered)
		if err != nil {
			return err
		} else if before.Name != name || after.Name != name {
			return errNoLastHolder(name, found)
		}
	}
	return nil
}

func errNoLastHolder(name string, found []holder) error {
	return fmt.Errorf("%w: it does not say which database was the last to be called %q, so give an ID instead: it holds %s", ErrRefused, name, describe(found))
}

func lastHolder(name string, found, unfinished []holder) (Found, error) {
	last := found[len(found)-1]
	// A later round of an earlier holder is its last one. But if it has a later commit, it may have got the name back, or kept it in another cluster.
	if slices.ContainsFunc(found, func(h holder) bool {
		if last.isOutlivedBy(h, name) || last.Naming == nil && last.Name != name && h.Name == name {
			return true
		} else if h.Naming != nil && h.mayHave(name) && h.entered > last.entered { // a gap in a Naming looks like getting the name back
			return true
		} else if h == last || !h.mayHave(name) || h.Latest.Archived.Time <= last.got(name) {
			return false
		}
		return h.Naming != nil || last.Naming == nil && h.Periods.Until() > last.Periods.Until()
	}) {
		return Found{}, errNoLastHolder(name, found)
	}
	result := Found{Manifest: last.Manifest}
	if last.Naming[name] != nil && last.Naming[name].Until() != End ||
		slices.ContainsFunc(unfinished, func(h holder) bool { return last.mayHaveLost(name, h) }) {
		result.Outdated = Outdated(name, last.id)
	}
	return result, nil
}

// Outdated says that a name has been given one of its earlier holders.
func Outdated(name string, given base.DatabaseID) string {
	return fmt.Sprintf("the last database to be called %s is lost, since no round of it had ended; this is the one before, %v", name, given)
}

func errOutside(at base.Timestamp, found ...holder) error {
	return fmt.Errorf("%w: %v is %w, which are %s", ErrRefused, at, ErrOutside, describe(found))
}

func describe(found []holder) string {
	var held []string
	for _, h := range found {
		held = append(held, fmt.Sprintf("%v of database %v", h.Periods, h.Latest.DB))
	}
	return strings.Join(held, "; ")
}

// HasRivalSince reports whether another database has been entered under an entry's name after a time.
func (s *Store) HasRivalSince(ctx context.Context, d Entry, since base.Timestamp) (bool, error) {
	found, unfinished, err := s.holdersOf(ctx, d.Name, Glance)
	return slices.ContainsFunc(slices.Concat(found, unfinished), func(h holder) bool { return h.id != d.ID && h.entered > since }), err
}

// Began returns when a name was first backed up here, or with "" a whole cluster. That must have been done.
func (s *Store) Began(ctx context.Context, name string) (base.Timestamp, error) {
	if name == "" {
		return s.rosters().began(ctx)
	}
	return s.holders(name).began(ctx)
}

// HasOnlyEntered reports whether a database has been entered under a name, but seems to have no manifest.
func (s *Store) HasOnlyEntered(ctx context.Context, name string, id base.DatabaseID) (bool, error) {
	h, err := s.holders(name).recent(ctx, 0)
	if err != nil || !slices.Contains(h.Databases, id) {
		return false, err
	}
	first, err := s.manifests(id).peek(ctx, 1)
	return first == nil && err == nil, err
}

// ReadNames reads every roster, and every list of a name's holders, to find any that is corrupt.
func (s *Store) ReadNames(ctx context.Context, name string) error {
	return cmp.Or(s.rosters().readAll(ctx), s.holders(name).readAll(ctx))
}
