package importer

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// layout says which program's directory a file is part of.
type layout int

const (
	alone layout = iota
	// byMydumper is also Dumpling's layout. Only a semicolon at the end of a line ends a statement.
	byMydumper
	// byTab is that of mysqldump --tab: t.sql defines the table whose rows are in t.txt.
	byTab
)

// holdsNoRows matches the only files that an import passes over: checksums, logs, notes, and what file managers leave.
var holdsNoRows = regexp.MustCompile(`(?i)^(.*\.(md5|sha\d+|log)|.*-checksum|(md5|sha\d+)sums|readme(\.md)?|\._.*|\.ds_store|thumbs\.db|desktop\.ini)$`)

func (f file) extension() string { return path.Ext(f.name()) }

// mayHoldRows returns the files that an import must account for, and the set of their names.
func mayHoldRows(dir string, all []file) (files []file, _ map[string]bool, _ error) {
	named := map[string]bool{}
	for _, f := range all {
		switch within := strings.TrimPrefix(f.path, dir); {
		case holdsNoRows.MatchString(within):
		case f.name() == "metadata.partial":
			return nil, nil, fmt.Errorf("mydumper has not finished writing %s", dir)
		case strings.Contains(within, "/"):
			return nil, nil, fmt.Errorf("%s is in a subdirectory, which an import does not read; move it up if it is part of the dump, or else out", f.path)
		case named[f.name()]:
			return nil, nil, fmt.Errorf("%s has %s twice, compressed in different ways; remove one", dir, f.name())
		default:
			files, named[f.name()] = append(files, f), true
		}
	}
	return files, named, nil
}

// orderDirectory returns a directory's files in the order of loading. It fails if there is one that the import cannot account for.
func orderDirectory(dir string, all []file) ([]file, error) {
	files, named, err := mayHoldRows(dir, all)
	if err != nil {
		return nil, err
	}
	isTable := func(f file) bool { return f.isSQL() && named[f.tabRows()] }
	how, extensions := byMydumper, []string{".sql", ".csv", ".dat"}
	if !named["metadata"] && slices.ContainsFunc(files, isTable) {
		how, extensions = byTab, []string{".sql", ".txt"}
	}
	var unknown []string
	for i, f := range files {
		files[i].layout = how
		if !slices.Contains(extensions, f.extension()) && !(how == byMydumper && f.isMetadata()) {
			unknown = append(unknown, path.Base(f.path))
		}
	}
	switch {
	case how == byMydumper && !slices.ContainsFunc(files, file.isSQL) && !named["metadata"]:
		return nil, fmt.Errorf("%s has no .sql files", dir)
	case how == byMydumper && !named["metadata"]:
		return nil, fmt.Errorf("%s lacks mydumper's file metadata, so it may lack others too; if it is not mydumper's, name its files, in order", dir)
	case unknown != nil:
		return nil, fmt.Errorf("%s has files that an import cannot load, and that may hold rows: %.400s; unpack any that another program than gzip or zstd has packed, "+
			"wait for any that is half copied, and move out any that is no part of the dump", dir, strings.Join(unknown, ", "))
	}
	rank := file.mydumperRank
	if how == byTab {
		rank = func(f file) int { // views follow the tables
			if isTable(f) {
				return 0
			}
			return 1
		}
	}
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(rank(a), rank(b)) })
	return files, nil
}

// tabRows returns the name of the file in which mysqldump --tab puts the rows of this file's table.
func (f file) tabRows() string { return strings.TrimSuffix(f.name(), ".sql") + ".txt" }

// awaitsStatement reports whether the file has rows that are read only when a statement in another file calls for them.
func (f file) awaitsStatement() bool {
	return f.layout != alone && (f.extension() == ".dat" || f.extension() == ".txt")
}
