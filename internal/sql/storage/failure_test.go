package storage_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// badSpot is a store in which one byte goes bad: the last that the nth read of a page or a blob
// asks for. Every read of that byte is then refused for longer than a statement waits or, if corrupts is set, has it flipped for good.
type badSpot struct {
	objstore.Bucket
	corrupts bool

	mu     sync.Mutex
	n      int // reads to go; 0 if it is not armed
	name   string
	offset int64
	since  time.Time
}

const outage = 45 * time.Second

func (b *badSpot) arm(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.n = n
}

// heal reports whether a byte had gone bad.
func (b *badSpot) heal() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	struck := b.name != ""
	b.n, b.name = 0, ""
	return struck
}

func (b *badSpot) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name, r)
	if err != nil || !strings.Contains(name, "/pack/") && !strings.Contains(name, "/blob/") {
		return data, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.n == 1 {
		b.name, b.offset, b.since = name, r.Offset+int64(len(data))-1, time.Now()
	}
	b.n = max(b.n-1, 0)
	at := b.offset - r.Offset
	if name != b.name || at < 0 || at >= int64(len(data)) {
		return data, nil
	}
	if b.corrupts {
		data[at] ^= 1
	} else if time.Since(b.since) < outage {
		return nil, errors.New("connection reset")
	}
	return data, nil
}

func copyBucket(t *testing.T, from objstore.Bucket) objstore.Bucket {
	to := simstore.NewMemory()
	entries, err := from.List(t.Context(), "", "", objstore.MaxBatch)
	for i := 0; i < len(entries) && err == nil; i++ {
		var data []byte
		data, err = from.Get(t.Context(), entries[i].Name, objstore.Range{})
		if err == nil {
			err = to.Create(t.Context(), entries[i].Name, data)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return to
}

// failureSchema has several pages in each table and in the catalog, and large values.
func failureSchema(f *fixture) {
	f.exec("create table doc (id int primary key, body longtext, image longblob, meta json, note varchar(40), digest char(32) as (md5(body)))",
		"insert into doc (id, body, image, meta) values (1, repeat('b', 70000), repeat('i', 70000), json_array(repeat('j', 70000), 1)), (2, repeat('a', 70000), '', '[]')",
		"create table parent (id int primary key, pad varchar(500))",
		"create table child (id int primary key, parent int, n int, pad varchar(500), key (n), foreign key (parent) references parent (id) on delete cascade)",
		"create table orphan (id int primary key, parent int, pad varchar(500))",
		"create table log (id int primary key, entry varchar(40))",
		"create table inbox (id int primary key) comment '"+strings.Repeat("c", 2000)+"'",
		"create view lengths as select id, char_length(body) n from doc",
		"create trigger noted after insert on inbox for each row insert into log select new.id, md5(binary body) from doc where id = 1",
		`create procedure careless() begin declare continue handler for sqlexception begin end;
			insert into log values (1, 'before'); insert into log select 2, md5(body) from doc where id = 1; insert into log values (3, 'after'); end`,
		"create procedure constraining() alter table orphan add foreign key (parent) references parent (id)",
		`create procedure committing() begin declare digest char(32); declare continue handler for sqlexception commit;
			insert into log values (1, 'before'); select md5(body) into digest from doc where id = 1; insert into log values (2, digest); commit; end`)
	for i := range 8 {
		f.exec(fmt.Sprintf("create table filler%d (id int) comment '%s'", i, strings.Repeat("c", 2000)))
	}
	const rows = 80
	f.load("parent", rows, func(i int) string { return fmt.Sprintf("%d, repeat('p', 400)", i) })
	f.load("child", rows, func(i int) string { return fmt.Sprintf("%d, %d, %d, repeat('c', 400)", i, rows+1-i, i%7) })
	f.load("orphan", rows, func(i int) string { return fmt.Sprintf("%d, %d, repeat('o', 400)", i, i+1) }) // only the last is one
	f.checkpoint()
	f.db().Abort()
}

func (f *fixture) contents() string {
	all := []string{f.answer("show tables"), f.answer("select id, md5(body), md5(image), md5(meta), note from doc")}
	for _, table := range []string{"parent", "child", "orphan", "log", "inbox"} {
		all = append(all, f.answer("show create table "+table), f.answer("select * from "+table))
	}
	return strings.Join(all, "\n")
}

// inTransaction has a statement run between BEGIN and COMMIT. The COMMIT is sent even if the statement fails.
const inTransaction = "in a transaction, "

var statementsThatRead = []string{
	"update doc set body = convert(cast(body as binary) using utf8mb4), note = 'x'",
	"update ignore doc set note = md5(binary body)",
	"update doc set note = left(reverse(soundex(body)), 9), meta = json_set(meta, '$[1]', 2)",
	"insert ignore into log select id, meta->>'$[1]' from doc",
	"delete from doc where body not in ('a', 'b')",
	"select id from doc order by body limit 1",
	"select count(*) from (select body from doc union select image from doc) u",
	"select count(distinct body), length(max(body)), length(group_concat(image)) from doc",
	"select id, rank() over (order by body) from doc",
	"select digest from doc",
	"select * from lengths",
	"select j.n from doc, json_table(meta, '$[*]' columns (n int path '$' null on error)) j",
	"set @v = (select crc32(image) from doc where id = 1)",
	"select count(*) from orphan where parent not in (select id from parent)",
	"select sum(length(p.pad)) from child c left join parent p on p.id = c.parent where c.n = 3",
	"insert ignore into child values (100, 80, 0, ''), (70, 1, 0, '')",
	"insert into parent values (70, '') on duplicate key update pad = 'again'",
	"replace into child values (70, 1, 0, '')",
	"delete ignore from parent where id in (1, 80)",
	"insert into inbox values (1)",
	"call careless()",
	"call committing()",
	inTransaction + "call careless()",
	inTransaction + "call committing()",
	"alter table orphan add foreign key (parent) references parent (id)",
	"alter table orphan add check (parent <= 80)",
	"alter table doc add check (body not like 'a%')",
	"create index k on orphan (parent)",
	"create unique index k on doc (body(3))",
	"alter table child modify n bigint not null",
	"create table copy as select id, md5(body) digest from doc",
	"drop table parent",
	"call constraining()",
	"show create table parent",
	"describe lengths",
	"show triggers where `Table` = 'none'",
	"show procedure status like 'none'",
	"select count(table_rows), count(auto_increment) from information_schema.tables",
	"select count(*) from information_schema.columns where table_schema = 'd'",
}

// A statement must fail with the read's own error and change nothing, or else do all that it would have done.
// The second is possible because not every read is needed: some only warm the cache, or feed an estimate.
// Under autocommit each statement of a procedure is such a statement, and none may follow the one that fails.
func TestEachReadFailsInTurn(t *testing.T) {
	original := simstore.NewMemory()
	var untouched string
	synctest.Test(t, func(t *testing.T) {
		failureSchema(newFixtureOn(t, original))
		untouched = reopen(t, copyBucket(t, original)).contents()
	})
	afterFirstInsert := runWithBadSpot(t, original, "insert into log values (1, 'before')", 0, false).stored
	for _, query := range statementsThatRead {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			want := runWithBadSpot(t, original, query, 0, false)
			for corrupts, code := range map[bool]sqlerr.Code{false: sqlerr.NotCommitted, true: sqlerr.Corrupted} {
				failures, failed := 0, outcome{fmt.Sprint("error ", code.Number), untouched, true}
				failedLater := failed
				if query == "call careless()" || query == "call committing()" {
					failedLater.stored = afterFirstInsert
					if !corrupts { // it must not say that nothing was committed
						failedLater.reply = fmt.Sprint("error ", sqlerr.UnknownOutcome.Number)
					}
				}
				for n := 1; ; n++ {
					got := runWithBadSpot(t, original, query, n, corrupts)
					if got == failed || got == failedLater {
						failures++
					} else if got.reply != want.reply || got.stored != want.stored {
						t.Errorf("read %d: got %.200q, want %q or %.200q; stored as before: %v, as without the fault: %v",
							n, got.reply, failed.reply, want.reply, got.stored == untouched, got.stored == want.stored)
					}
					if !got.struck {
						break
					}
				}
				// An index is built in transactions of its own, which wait out an outage.
				if failures == 0 && (corrupts || !strings.Contains(query, "index") && !strings.HasPrefix(query, "alter")) {
					t.Errorf("no read made it fail with %d", code.Number)
				}
			}
		})
	}
}

type outcome struct {
	reply, stored string
	struck        bool // there were so many reads
}

func reopen(t *testing.T, bucket objstore.Bucket) *fixture {
	f := &fixture{client: &client{t: t}, bucket: bucket}
	f.start("use d")
	synctest.Wait()
	return f
}

func runWithBadSpot(t *testing.T, original objstore.Bucket, query string, n int, corrupts bool) (o outcome) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &badSpot{Bucket: copyBucket(t, original), corrupts: corrupts}
		f := reopen(t, bucket)
		statement, enclosed := strings.CutPrefix(query, inTransaction)
		if enclosed {
			f.exec("begin")
		}
		bucket.arm(n)
		o.reply = f.answer(statement)
		o.struck = bucket.heal()
		if lost := fmt.Sprint("error ", sqlerr.NotCommitted.Number); enclosed && o.reply == lost {
			if got := f.answer("commit"); got != lost {
				t.Errorf("read %d: the commit of a lost transaction gives %s", n, got)
			}
		} else if enclosed {
			f.exec("commit")
		}
		time.Sleep(10 * time.Second) // for which a node remembers a corrupt page
		o.stored = f.contents()
		if elsewhere := reopen(t, bucket).contents(); elsewhere != o.stored {
			t.Errorf("read %d: this node shows %.200q, and its successor %.200q", n, o.stored, elsewhere)
		}
	})
	return o
}
