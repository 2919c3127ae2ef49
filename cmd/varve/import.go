package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/tool/importer"
)

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import DB {FILE... | --from URL}",
		Short: "Load mysqldump, mydumper or CSV files, or move in from a running server",
		Long: `Load a dump as the new database DB, or with --table load CSV files into an empty table of DB.
A directory is one of mydumper, Dumpling or mysqldump --tab. Files may be .gz or .zst. A file may be an
object at s3://, gs:// or azblob://, where the name of a directory ends in a slash.

Rows are sorted and written straight into pages, so indexes cost little and the rate does not fall
as a table grows. Nothing shows until all is loaded. Bad input is named by file and line, and
leaves nothing behind. An import outlasts the loss of a node. If it is interrupted, the same command
resumes it.

With --from, copy a snapshot of a running MySQL or MariaDB server's database instead. With --follow
too, stay in the foreground, apply that server's binary log, and compare the tables. DB then takes
no other writes until "varve cutover".`,
		Example: `  varve import shop shop.sql.gz
  varve import shop gs://fernleaf/dumps/shop.sql.gz
  varve import shop export-20270104-093000/ --replace
  varve import shop photos-*.csv --table photos
  varve import shop --from mysql://mover@old:3306/shop --follow`,
		Args: cobra.MinimumNArgs(1),
	}
	var move moveOptions
	move.addFlags(cmd)
	var cfg importer.Config
	var csv importer.CSV
	flags := cmd.Flags()
	flags.IntVar(&cfg.Connections, "connections", 8, "how many `connections` send rows")
	flags.BoolVar(&cfg.Replace, "replace", false, "drop the database that is called DB, in the step that makes the new one visible")
	// Gain: a dump loads although some of its values do not fit their columns. Not measured.
	// Off because those values are changed, so the copy differs from its source.
	// Turn it on after an import has failed on such values, if clipping them is acceptable.
	// Journal: journal/importing.md, under "Finding the line".
	flags.BoolVar(&cfg.AllowWarnings, "allow-warnings", false, "accept a CSV file's values that must be rounded, or a dump's that its sql_mode lets the server change, to make them fit")
	// Gain: MariaDB's views, code and expressions that call JSON functions are imported.
	// Off because those can answer otherwise in Varve, with no error.
	// Turn it on once you have checked each one that the import names.
	// Journal: journal/bugs/mariadbs-json-functions-changed-their-meaning.md.
	flags.BoolVar(&cfg.AcceptMySQLsJSON, "accept-mysql-json", false, "let the JSON functions in MariaDB's definitions take MySQL's meaning")
	flags.StringToStringVar(&cfg.Collations, "collation", nil, "use one collation where a dump names another, as in `OLD=NEW`; may be repeated")
	flags.StringVar(&csv.Table, "table", "", "the files are CSV, for the `table` of this name")
	flags.BoolVar(&csv.Header, "header", true, "each CSV file's first line names its columns")
	flags.StringVar(&csv.Null, "null", `\N`, "the `text` of a CSV field that is NULL, when it is not in quotes")
	flags.StringVar(&csv.Encoding, "encoding", "utf-8", "the `name` of the encoding of CSV files that have no byte order mark, such as windows-1252")
	flags.StringVar(&csv.DateOrder, "date-order", "", "the `order` of a CSV date that does not begin with its year: dmy or mdy")
	flags.IntVar(&csv.SkipLines, "skip-lines", 0, "pass over so many `lines` at the start of each CSV file, such as a title")
	flags.StringArrayVar(&csv.IgnoreColumns, "ignore-column", nil, "leave out the CSV column of this `name`, or with --header=false at this position; may be repeated")
	flags.StringVar(&cfg.Escapes, "escapes", "", "the `meaning` of a backslash in CSV: mysql for an escape, as INTO OUTFILE writes it, or none for text (needed only if it could be either)")
	flags.StringVar(&csv.Quotes, "quotes", "", "the `kind` of quotes that may enclose a CSV field: double or none (needed only if they could be text, as INTO OUTFILE writes them)")
	separator := flags.String("separator", "", "the `character` between CSV fields; \\t is a tab (default: whichever of , ; \\t | fits the table)")
	decimal := flags.String("decimal", "", "the decimal `mark` of CSV numbers, . or , (needed only for those such as 1.234 that could be read in two ways)")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		switch err := setMarks(&csv, *separator, *decimal); {
		case err != nil:
			return nil, "", err
		case !slices.Contains([]string{"", importer.MySQLEscapes, importer.None}, cfg.Escapes):
			return nil, "", usageError("--escapes must be mysql or none")
		case cfg.Connections < 1 || cfg.Connections > 32:
			return nil, "", usageError("--connections must be from 1 to 32")
		case move.From != "" && (len(args) > 1 || csv.Table != "" || cfg.Replace || cfg.AllowWarnings || cfg.Collations != nil):
			return nil, "", usageError("--from takes no files, --table, --replace, --collation or --allow-warnings")
		case move.From != "":
			move.Database, move.Connections, move.AcceptMySQLsJSON = args[0], cfg.Connections, cfg.AcceptMySQLsJSON
			return move.run(cmd, admin)
		case len(args) == 1 || move.Follow:
			return nil, "", usageError("give either files or --from, which --follow needs")
		case csv.Table != "" && cfg.Replace:
			return nil, "", usageError("--replace is for a dump; empty a table with TRUNCATE")
		case csv.Table != "":
			cfg.CSV = &csv
		case strings.Contains(args[1], ".csv"):
			return nil, "", usageError("name the table for CSV files with --table")
		}
		cfg.Database, cfg.Paths = args[0], args[1:]
		cfg.Connect = func() (*sql.DB, error) { return admin.connect(stockSettings) }
		cfg.Retrying = func(err error) { cmd.PrintErrln("resuming after:", err) }
		cfg.Changed = func(change importer.Change) { cmd.PrintErrln(change) }
		return runImport(cmd, admin, cfg, move.dryRun)
	})
}

// setMarks completes a CSV format, and checks it.
func setMarks(csv *importer.CSV, separator, decimal string) error {
	between := strings.ReplaceAll(separator, `\t`, "\t")
	switch {
	case len(between) > 1 || strings.ContainsAny(between, "\"\r\n"):
		return usageError("--separator: %q is not one character that can separate fields", separator)
	case !slices.Contains([]string{"", ".", ","}, decimal):
		return usageError("--decimal must be a point or a comma")
	case !slices.Contains([]string{"", importer.DoubleQuotes, importer.None}, csv.Quotes):
		return usageError("--quotes must be double or none")
	case csv.SkipLines < 0:
		return usageError("--skip-lines must not be negative")
	case csv.Table == "" && (csv.SkipLines > 0 || csv.IgnoreColumns != nil || csv.Quotes != ""):
		return usageError("--skip-lines, --ignore-column and --quotes are for CSV files, whose table --table names")
	case !slices.Contains([]string{"", "dmy", "mdy"}, csv.DateOrder):
		return usageError("--date-order must be dmy or mdy")
	}
	csv.Separator, csv.Decimal = (between + "\x00")[0], (decimal + "\x00")[0]
	return nil
}

// loggedIn returns a pool with the stock settings, once it has reached the node.
func (o adminOptions) loggedIn(ctx context.Context) (*sql.DB, error) {
	pool, err := o.connect(stockSettings)
	if err != nil {
		return nil, err
	} else if err = o.logIn(ctx, pool); err != nil {
		pool.Close()
	}
	return pool, err
}

func runImport(cmd *cobra.Command, admin adminOptions, cfg importer.Config, dry bool) (any, string, error) {
	im, err := importer.New(cmd.Context(), cfg)
	if err != nil {
		return nil, "", usageError("%w", err)
	}
	pool, err := admin.loggedIn(cmd.Context())
	if err != nil {
		return nil, "", err
	}
	defer pool.Close()
	began := time.Now()
	stop := showProgress(cmd, func(ctx context.Context) string { return describeImport(ctx, im, pool, time.Since(began)) })
	if dry {
		faults, err := im.DryRun(cmd.Context())
		stop()
		return describeDryRun(im, faults, err)
	}
	err = im.Run(cmd.Context())
	stop()
	if err != nil {
		return nil, "", adviseOnImport(im, err)
	}
	rows, took := im.Progress().Rows, time.Since(began).Round(100*time.Millisecond)
	result := map[string]any{"database": cfg.Database, "rows": rows, "seconds": took.Seconds()}
	if im.FoundInPlace() {
		result["already_imported"] = true
		return result, fmt.Sprintf("an earlier run had already imported these files into %s, so this one has changed no rows", cfg.Database), nil
	}
	summary := fmt.Sprintf("imported %d rows into %s in %v", rows, cfg.Database, took)
	if empty := im.Progress().EmptyRows; empty > 0 {
		result["empty_rows"] = empty
		summary += fmt.Sprintf(", and passed over %d empty ones", empty)
	}
	return result, summary + describeChanges(im, result) + describeCollations(im, result), nil
}

func describeDryRun(im *importer.Import, faults []*importer.BadInput, err error) (any, string, error) {
	var all []error
	for _, fault := range faults {
		all = append(all, fault)
	}
	if err != nil {
		return nil, "", errors.Join(append(all, err)...)
	} else if len(faults) > 0 {
		return nil, "", failure{errors.Join(all...), exitFailed, fmt.Sprintf("The dry run found %d faults, and imported nothing.", len(faults))}
	}
	rows := im.Progress().Rows
	result := map[string]any{"database": im.Database, "rows": rows, "dry_run": true}
	return result, fmt.Sprintf("the dry run found no fault in %d rows, and imported nothing", rows) + describeCollations(im, result), nil
}

// describeCollations also adds them to the result.
func describeCollations(im *importer.Import, result map[string]any) (text string) {
	replaced := im.ReplacedCollations()
	for _, from := range slices.Sorted(maps.Keys(replaced)) {
		result["replaced_collations"] = replaced
		text += fmt.Sprintf("\nthe collation %s became %s, in which some characters may compare otherwise", from, replaced[from])
	}
	return text
}

// describeChanges also adds them to the result.
func describeChanges(im *importer.Import, result map[string]any) (text string) {
	changes, unknown := im.Changes()
	var listed []map[string]any
	for _, c := range changes {
		listed = append(listed, map[string]any{"file": c.File, "line": c.Line, "table": c.Table, "message": c.Message})
	}
	if len(changes) > 0 {
		result["changed_values"] = listed
		text = fmt.Sprintf("\nvalues were rounded or cut in %d of the columns, as at %v", len(changes), changes[0].Place)
	}
	if unknown > 0 && (im.CSV == nil || im.AllowWarnings) {
		result["rows_of_unknown_rounding"] = unknown
		text += fmt.Sprintf("\n%d rows were loaded before an interruption, so this run cannot say whether any of their values were rounded", unknown)
	}
	return text
}

func adviseOnImport(im *importer.Import, err error) error {
	_, bad := errors.AsType[*importer.BadInput](err)
	status := classify(err).status
	switch {
	case im.InPlace():
		return advise(err, fmt.Sprintf("The import is complete, so do not run it again. Only DROP TABLE IF EXISTS %s.%s is left to do.", im.Database, im.Into()))
	case bad && im.CSV == nil && strings.HasSuffix(err.Error(), "(error 1273)"):
		return failure{err, exitFailed, "Nothing was imported. Choose another collation with --collation OLD=NEW."}
	case bad:
		return failure{err, exitFailed, "Nothing was imported. --dry-run lists every fault at once."}
	case errors.Is(err, importer.ErrRepeated):
		return failure{err, exitFailed, "That import is complete. If you do mean to load the files again, touch one of them, or drop the database first."}
	case errors.Is(err, importer.ErrExists):
		return failure{err, exitFailed, "Choose another name, or give --replace."}
	case status != exitInterrupted && status != exitUnavailable:
		return err
	case im.CSV == nil:
		return advise(err, fmt.Sprintf("The same command resumes the import. To give it up, DROP DATABASE %s.", im.Into()))
	}
	return advise(err, "The same command resumes the import, for a day.")
}

// describeImport draws a bar for the input, and once that is all read for what the server still has to do.
func describeImport(ctx context.Context, im *importer.Import, pool *sql.DB, took time.Duration) string {
	p := im.Progress()
	if p.ReadBytes < p.TotalBytes {
		return fmt.Sprintf("%s reading %s: %d rows, %.0f a second", progressBar(p.ReadBytes, p.TotalBytes), p.Table, p.Rows, float64(p.Rows)/took.Seconds())
	}
	var table, phase string
	var done, total int64
	const query = "SELECT OBJECT, PHASE, DONE, TOTAL FROM information_schema.VARVE_JOBS WHERE DB = ? AND KIND = 'import' AND TOTAL > 0"
	if pool.QueryRowContext(ctx, query, im.Into()).Scan(&table, &phase, &done, &total) != nil {
		return fmt.Sprintf("%s %d rows read; finishing", progressBar(1, 1), p.Rows)
	}
	return fmt.Sprintf("%s %s of %s", progressBar(done, total), phase, table)
}
