package importer

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A directory may be half copied, and a listing stale, so the files that are there prove nothing. mydumper's
// file "metadata" says that it has finished and, in all but its oldest releases, how many rows each table has.

// mydumperOrder lists the suffixes of mydumper's files in the order of loading. The empty one stands for data.
var mydumperOrder = []string{"metadata", "-schema-create.sql", "-schema.sql", "", "-schema-post.sql", "-schema-view.sql", "-schema-triggers.sql"}

func (f file) mydumperRank() int {
	rank := slices.IndexFunc(mydumperOrder, func(suffix string) bool { return suffix != "" && strings.HasSuffix(f.name(), suffix) })
	if rank < 0 {
		return slices.Index(mydumperOrder, "")
	}
	return rank
}

func (f file) isSQL() bool { return strings.HasSuffix(f.name(), ".sql") }

// isMetadata is true of the dump's, and of those in which some releases count the rows of one table.
func (f file) isMetadata() bool {
	return f.name() == "metadata" || strings.HasSuffix(f.name(), "-metadata")
}

// stem returns the "database.table" with which the names of all a table's files begin.
// mydumper gives a table whose name has a dot another name there.
func (f file) stem() string {
	parts := strings.SplitN(strings.TrimSuffix(f.name(), "-metadata"), ".", 3)
	return strings.Join(parts[:min(len(parts), 2)], ".")
}

// tally compares what mydumper says that it has written with what has been read.
type tally struct {
	claims []claim
	rows   map[string]int64 // that have been read, by stem
	files  map[string]bool  // likewise, by name
}

// claim is a line of metadata. It says that there is a file, and that the files of a stem have so many rows.
type claim struct {
	Place
	file, stem string
	rows       int64
}

// sectionForm matches [`database`.`table`], whose names are those of the stem.
var sectionForm = regexp.MustCompile("^\\[[`\"](.*)[`\"]\\.[`\"](.*)[`\"]\\]$")

func (t *tally) readMetadata(r *lineReader, f file) error {
	stem, finished := "", false
	for !r.atEnd() {
		at := r.Place
		text, _ := r.appendThrough(nil, "\n")
		line := strings.TrimSpace(string(text))
		key, value, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(line, " ", "")), "=")
		if f.name() != "metadata" { // it has only a number
			stem, key, value, finished = f.stem(), "rows", line, true
		}
		switch section := sectionForm.FindStringSubmatch(line); {
		case section != nil:
			stem = section[1] + "." + section[2]
		case strings.HasPrefix(line, "["):
			stem = ""
		case strings.HasPrefix(strings.TrimLeft(line, "# "), "Finished dump"):
			finished = true
		case stem != "" && key == "is_view" && value == "1":
			t.claims = append(t.claims, claim{at, stem + "-schema-view.sql", stem, 0})
		case stem != "" && key == "rows":
			rows, err := strconv.ParseInt(value, 10, 64)
			if err != nil {
				return badInput(at, "%.60q is not a number of rows", value)
			}
			t.claims = append(t.claims, claim{at, stem + "-schema.sql", stem, rows})
		}
	}
	if !finished {
		return badInput(r.Place, `this file was cut short; mydumper ends its metadata with a line "Finished dump"`)
	}
	return nil
}

// check follows the last file.
func (t *tally) check() error {
	for _, c := range t.claims {
		switch {
		case !t.files[c.file]:
			return badInput(c.Place, "the directory is incomplete: it lacks %s", c.file)
		case t.rows[c.stem] != c.rows:
			return badInput(c.Place, "mydumper wrote %d rows of %s, and the directory has %d; a file is missing, cut short or from another dump", c.rows, c.stem, t.rows[c.stem])
		}
	}
	return nil
}
