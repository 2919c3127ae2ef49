package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// TestRowsExamined runs the statements of an imaginary photo archive, written as ORMs write them, on tables of two sizes.
// The answers must be MariaDB's. Of the statements 95% must examine at most three times as many rows as it does, and none
// may examine more as the tables grow unless it does too.
func TestRowsExamined(t *testing.T) {
	const slack = 10 // rows, so that 4 against 1 is no miss
	pairs := startPairs(t, "small", "large")
	small, large := pairs[0], pairs[1]
	small.loadArchive(20_000)
	large.loadArchive(80_000)

	statements := readStatements(t, "testdata/applications.sql")
	misses := 0
	for _, s := range statements {
		oursSmall, theirsSmall := small.examined(s)
		ours, theirs := large.examined(s)
		report := fmt.Sprintf("%s\nVarve %d, then %d; MariaDB %d, then %d", s.text, oursSmall, ours, theirsSmall, theirs)
		grows := func(before, after int) bool { return after > 2*before+10*slack }
		switch {
		case grows(oursSmall, ours) && theirs < theirsSmall*3/2+slack:
			t.Errorf("grows with the table: %s\n%s", report, large.explain(s))
			misses++
		case ours > 3*theirs+slack:
			t.Logf("over three times as many: %s\n%s", report, large.explain(s))
			misses++
		}
	}
	t.Logf("%d of %d statements examine at most three times the rows that MariaDB does", len(statements)-misses, len(statements))
	if misses*20 > len(statements) {
		t.Error("that is less than 95%")
	}
}

// examined runs a statement on both servers, undoes it, and returns the rows that each read from its tables.
func (p *pair) examined(s statement) (ours, theirs int) {
	run := func(c *client) (answer, int) {
		c.must(p.t, "begin")
		defer c.must(p.t, "rollback")
		before := c.rowsRead(p.t)
		reply := c.run(p.t.Context(), s)
		return reply, c.rowsRead(p.t) - before
	}
	got, ours := run(p.ours)
	want, theirs := run(p.theirs)
	if got.err != nil || got.text != want.text {
		p.t.Errorf("%s\nVarve:   %.300s %v\nMariaDB: %.300s %v", s.text, got.text, got.err, want.text, want.err)
	}
	return ours, theirs
}

// rowsRead includes the index entries that MariaDB rejects before it reads their rows, since Varve counts those.
func (c *client) rowsRead(t *testing.T) (total int) {
	rows, err := c.conn.QueryContext(t.Context(), "show session status where variable_name in ('Rows_read', 'Handler_icp_attempts', 'Handler_icp_match')")
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	for rows.Next() {
		var name string
		var count int
		if err := rows.Scan(&name, &count); err != nil {
			t.Fatal(err)
		}
		if name == "Handler_icp_match" {
			count = -count
		}
		total += count
	}
	return total
}

// loadArchive makes tables that all grow with the number of photos, so that a user or an album has as many at any size.
func (p *pair) loadArchive(photos int) {
	r := rand.New(rand.NewPCG(1, 2))
	users, albums, tags, orgs, orders, categories := photos/20, photos/10, photos/50, photos/200, photos/2, photos/20
	upTo := func(n int) int { return 1 + r.IntN(n) }
	at := func(minutes int) string {
		return time.Date(2024, 1, 1, 0, minutes, 0, 0, time.UTC).Format("'2006-01-02 15:04:05'")
	}
	oneIn := func(n int, rare, common any) any {
		if r.IntN(n) == 0 {
			return rare
		}
		return common
	}
	row := func(values ...any) string {
		return strings.TrimSuffix(fmt.Sprintf(strings.Repeat("%v,", len(values)), values...), ",")
	}
	text := func(format string, args ...any) string { return "'" + fmt.Sprintf(format, args...) + "'" }

	p.load("countries", "code char(3) primary key, name varchar(40) not null, region varchar(20) not null", 50, func(i int) string {
		return row(text("c%02d", i), text("country %d", i), text("region %d", i%5))
	})
	p.load("orgs", "id int primary key, slug varchar(40) not null unique, name varchar(60) not null, country char(3) not null, key (country)", orgs, func(i int) string {
		return row(i, text("org-%d", i), text("Org %d", i), text("c%02d", 1+i%50))
	})
	p.load("users", `id bigint primary key auto_increment, email varchar(80) not null unique, name varchar(60) not null, org_id int,
		status varchar(12) not null, created_at datetime not null, deleted_at datetime, key (org_id), key (status), key (name), key (created_at)`, users, func(i int) string {
		return row(i, text("user%d@example.com", i), text("name%06d", i), oneIn(20, "null", upTo(orgs)), oneIn(50, "'banned'", "'active'"), at(i*20), oneIn(30, at(i*21), "null"))
	})
	p.load("profiles", "user_id bigint primary key, bio varchar(200), site varchar(80)", users/2, func(i int) string {
		return row(2*i, text("about %d", i), text("https://example.com/%d", i))
	})
	p.load("albums", "id bigint primary key, user_id bigint not null, title varchar(60) not null, position int not null, key (user_id, position)", albums, func(i int) string {
		return row(i, upTo(users), text("album %d", i), i%7)
	})
	p.load("photos", `id bigint primary key auto_increment, user_id bigint not null, album_id bigint, category_id int not null, status varchar(12) not null,
		slug varchar(40) not null unique, title varchar(80) not null, views int not null, price decimal(8,2) not null, created_at datetime not null, deleted_at datetime,
		caption varchar(200) not null, key by_user (user_id, created_at), key by_album (album_id), key by_category (category_id), key by_status (status),
		key by_popularity (status, views), key by_time (created_at), key by_title (title), key by_price (price), key by_caption (caption(12))`, photos, func(i int) string {
		return row(i, upTo(users), oneIn(10, "null", upTo(albums)), upTo(categories), oneIn(10, oneIn(20, "'flagged'", "'draft'"), "'published'"), text("photo-%07d", i),
			text("title %06d", upTo(photos)), i*7919%1_000_003, fmt.Sprintf("%d.%02d", i/100, r.IntN(100)), at(i), oneIn(25, at(i+5), "null"), text("%07d seen from afar", i))
	})
	p.load("tags", "id int primary key, name varchar(30) not null unique", tags, func(i int) string { return row(i, text("tag%d", i)) })
	p.load("photo_tags", "photo_id bigint not null, tag_id int not null, primary key (photo_id, tag_id), key (tag_id)", 2*photos, func(i int) string {
		return row((i+1)/2, 2*upTo(tags/2)-i%2)
	})
	p.load("comments", `id bigint primary key, subject_type varchar(12) not null, subject_id bigint not null, user_id bigint not null, parent_id bigint,
		body varchar(200) not null, created_at datetime not null, key (subject_type, subject_id), key (user_id), key (parent_id)`, photos, func(i int) string {
		return row(i, oneIn(8, "'Album'", "'Photo'"), upTo(photos/4), upTo(users), oneIn(3, max(i-upTo(5), 0), "null"), text("comment %d", i), at(i))
	})
	p.load("orders", `id bigint primary key, user_id bigint not null, number varchar(20) not null unique, state enum('cart','paid','shipped','refunded') not null,
		total decimal(10,2) not null, placed_on date not null, key (user_id), key (state, placed_on), key (placed_on)`, orders, func(i int) string {
		return row(i, upTo(users), text("R%08d", i), oneIn(10, oneIn(10, "'refunded'", "'paid'"), "'shipped'"), upTo(500), at(i / 20 * 24 * 60)[:11]+"'")
	})
	p.load("order_items", "order_id bigint not null, line int not null, photo_id bigint not null, price decimal(8,2) not null, primary key (order_id, line), key (photo_id)", 3*orders, func(i int) string {
		return row((i+2)/3, i%3, upTo(photos), upTo(90))
	})
	p.load("jobs", `id bigint primary key, queue varchar(20) not null, priority int not null, run_at datetime not null, locked_by varchar(20),
		attempts int not null, key (queue, priority, run_at), key (run_at), key (locked_by)`, photos/2, func(i int) string {
		return row(i, text("queue%d", i%3), r.IntN(3), at(i), oneIn(photos/40, "'worker1'", "null"), 0)
	})
	p.load("sessions", "token varchar(40) primary key, user_id bigint not null, expires_at datetime not null, key (user_id), key (expires_at)", photos/4, func(i int) string {
		return row(text("t%08x", uint32(i)*2654435761), upTo(users), at(i))
	})
	p.load("categories", "id int primary key, parent_id int, name varchar(40) not null, path varchar(100) not null, key (parent_id), key (path)", categories, func(i int) string {
		return row(i, []any{"null", i / 10 * 10, i - 1}[min(i%10, 2)], text("category %d", i), text("/%d/%d/", i/10, i%10))
	})
	p.load("follows", "follower_id bigint not null, followed_id bigint not null, primary key (follower_id, followed_id), key (followed_id)", 5*users, func(i int) string {
		return row((i+4)/5, 5*upTo(users/5)-i%5)
	})
	p.load("events", "tenant_id int not null, day date not null, seq int not null, kind varchar(12) not null, amount int not null, primary key (tenant_id, day, seq)", photos, func(i int) string {
		return row(i%10, at(i / 100 * 24 * 60)[:11]+"'", i%100, text("kind%d", i%4), i%97)
	})
	for _, c := range []*client{p.ours, p.theirs} {
		c.must(p.t, "create view live_photos as select id, user_id, title, views, created_at, price * 2 as retail from photos where deleted_at is null")
		c.must(p.t, "create view photo_details as select p.id, p.title, p.album_id, u.id as user_id, u.email, concat(u.name, ': ', p.title) as label from photos p join users u on u.id = p.user_id")
		c.must(p.t, "create view user_totals as select user_id, count(*) as orders, sum(total) as spent from orders group by user_id")
		c.must(p.t, "create view activity as select id, user_id, created_at, 'photo' as kind from photos union all select id, user_id, created_at, 'comment' from comments")
	}
	p.node.checkpoint(p.t, p.ours.name)
}
