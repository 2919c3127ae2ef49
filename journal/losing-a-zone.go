//go:build ignore

// The load of losing-a-zone.md: sales in tenants of uneven sizes, then an audit of every acknowledged one.
//
//	go run journal/losing-a-zone.go -servers a:3306,b:3306 -fill
//	go run journal/losing-a-zone.go -servers a:3306,b:3306 -rate 5000 -for 10m >load.log
//
// SIGTERM ends the load early. losing-a-zone.py reads the log.
package main

import (
	"context"
	crand "crypto/rand"
	"database/sql"
	"database/sql/driver"
	"encoding/base64"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/go-sql-driver/mysql"
)

const items = 10000

var (
	servers  = flag.String("servers", "", "addresses; each connection picks one at random")
	count    = flag.Int("tenants", 60, "databases")
	rows     = flag.Float64("rows", 200e3, "rows of 1 KB in all, which sales read uniformly")
	fill     = flag.Bool("fill", false, "only make the tables")
	rate     = flag.Float64("rate", 0, "arrivals a second; 0 keeps every connection busy")
	pool     = flag.Float64("connections", 4000, "connections in all")
	length   = flag.Duration("for", time.Minute, "length of the load")
	patience = flag.Duration("patience", 10*time.Second, "silence that ends a connection, and age at which a sale is given up")

	ids     atomic.Int64
	digits  = regexp.MustCompile(`\b\d{1,3}\b|\d{5,}|t\d+`)
	mu      sync.Mutex // guards what follows, and each tenant's last and acked
	waits   []int64
	givenUp int
	errs    = map[string]int{}
)

type tenant struct {
	name  string
	share float64
	last  time.Time
	acked []int64
}

func connector(db string, timeout time.Duration) driver.Connector {
	all, c := strings.Split(*servers, ","), mysql.NewConfig()
	c.User, c.Passwd, c.Addr, c.DBName = "root", os.Getenv("VARVE_ROOT_PASSWORD"), all[rand.N(len(all))], db
	c.Timeout, c.ReadTimeout, c.Logger = time.Second, timeout, &mysql.NopLogger{}
	k, err := mysql.NewConnector(c)
	if err != nil {
		log.Fatal(err)
	}
	return k
}

// query calls each with every row, on a connection of its own.
func query(db, text string, each func(*sql.Rows) error) error {
	d := sql.OpenDB(connector(db, time.Minute))
	defer d.Close()
	r, err := d.Query(text)
	if err != nil {
		return err
	}
	defer r.Close()
	for r.Next() {
		if err := each(r); err != nil {
			return err
		}
	}
	return r.Err()
}

func insist(db, text string, each func(*sql.Rows) error) {
	for range 30 {
		err := query(db, text, each)
		if err == nil {
			return
		}
		log.Printf("%s: %.40s: %v", db, text, err)
		time.Sleep(time.Second)
	}
	os.Exit(1)
}

func (t *tenant) batches() int { return int(*rows*t.share/1000) + 1 }

func (t *tenant) fill() {
	insist("", "CREATE DATABASE IF NOT EXISTS "+t.name, nil)
	for _, table := range []string{"photos (id INT PRIMARY KEY, body VARBINARY(1000))", "stock (id INT PRIMARY KEY, sold INT)", "orders (id BIGINT PRIMARY KEY)"} {
		insist(t.name, "CREATE TABLE IF NOT EXISTS "+table, nil)
	}
	t.insert("stock", items/1000, func() string { return "0" })
	t.insert("photos", t.batches(), func() string {
		var b [750]byte
		crand.Read(b[:])
		return base64.StdEncoding.EncodeToString(b[:])
	})
}

func (t *tenant) insert(table string, batches int, value func() string) {
	var wg sync.WaitGroup
	writers := int(t.share*100) + 1
	for w := range writers {
		wg.Go(func() {
			for b := w; b < batches; b += writers {
				v := make([]string, 1000)
				for i := range v {
					v[i] = fmt.Sprintf("(%d,'%s')", b*1000+i, value())
				}
				insist(t.name, "INSERT IGNORE INTO "+table+" VALUES "+strings.Join(v, ","), nil)
			}
		})
	}
	wg.Wait()
}

// sell makes one attempt, with a new order, and returns the connection if it is still good.
func (t *tenant) sell(c driver.Conn) (_ driver.Conn, err error) {
	if c == nil {
		if c, err = connector(t.name, *patience).Connect(context.Background()); err != nil {
			return nil, err
		}
	}
	id := ids.Add(1)
	for _, q := range []string{
		"BEGIN",
		fmt.Sprint("SELECT body FROM photos WHERE id = ", rand.N(t.batches()*1000)),
		fmt.Sprint("UPDATE stock SET sold = sold + 1 WHERE id = ", rand.N(items)),
		fmt.Sprintf("INSERT INTO orders VALUES (%d)", id),
		"COMMIT",
	} {
		if _, err := c.(driver.ExecerContext).ExecContext(context.Background(), q, nil); err != nil {
			c.Close()
			return nil, err
		}
	}
	mu.Lock()
	defer mu.Unlock()
	t.noteGap()
	t.acked = append(t.acked, id)
	return c, nil
}

func (t *tenant) noteGap() {
	if gap := time.Since(t.last); !t.last.IsZero() && gap > 700*time.Millisecond {
		fmt.Println("gap", t.last.UnixMilli(), t.name, gap.Milliseconds())
	}
	t.last = time.Now()
}

func (t *tenant) work(ctx context.Context, arrivals <-chan time.Time) {
	var c driver.Conn
	for due := range arrivals {
		if *rate == 0 {
			due = time.Now()
		}
		done := false
		for !done && time.Since(due) < *patience {
			if ctx.Err() != nil {
				return
			}
			var err error
			c, err = t.sell(c)
			if done = err == nil; !done {
				mu.Lock()
				errs[fmt.Sprintf("%.110s", digits.ReplaceAllString(err.Error(), "N"))]++
				mu.Unlock()
				time.Sleep(100 * time.Millisecond)
			}
		}
		mu.Lock()
		if waits = append(waits, time.Since(due).Milliseconds()); !done {
			givenUp++
		}
		mu.Unlock()
	}
}

func (t *tenant) load(ctx context.Context) {
	var wg sync.WaitGroup
	arrivals := make(chan time.Time, 1<<16)
	for range int(*pool*t.share) + 1 {
		wg.Go(func() { t.work(ctx, arrivals) })
	}
	for due := time.Now(); ctx.Err() == nil; {
		if *rate > 0 {
			due = due.Add(time.Duration(rand.ExpFloat64() / (*rate * t.share) * 1e9))
			time.Sleep(time.Until(due))
		}
		select {
		case arrivals <- due:
		case <-ctx.Done():
		}
	}
	close(arrivals)
	mu.Lock()
	t.noteGap() // one that has not ended
	mu.Unlock()
	wg.Wait()
}

// audit counts the acknowledged orders that are missing, and the counters' difference from the orders.
func (t *tenant) audit() {
	have, lost, sold := map[int64]bool{}, 0, 0
	insist(t.name, "SELECT id FROM orders", func(r *sql.Rows) error {
		var id int64
		err := r.Scan(&id)
		have[id] = true
		return err
	})
	insist(t.name, "SELECT SUM(sold) FROM stock", func(r *sql.Rows) error { return r.Scan(&sold) })
	for _, id := range t.acked {
		if !have[id] {
			lost++
		}
	}
	fmt.Println("audit", t.name, len(t.acked), lost, sold-len(have))
}

// report prints each second's sales done and given up, p50 and p99 in ms, and errors.
func report() {
	for now := range time.Tick(time.Second) {
		mu.Lock()
		w, g, e := waits, givenUp, errs
		waits, givenUp, errs = nil, 0, map[string]int{}
		mu.Unlock()
		if slices.Sort(w); len(w) > 0 {
			fmt.Println("second", now.UnixMilli(), len(w)-g, g, w[len(w)/2], w[len(w)*99/100])
		}
		for text, n := range e {
			fmt.Println("error", now.UnixMilli(), n, text)
		}
		if now.Unix()%3 == 0 {
			go reportOwners()
		}
	}
}

func reportOwners() {
	var all []string
	err := query("", "CALL varve.owners()", func(r *sql.Rows) error {
		names, _ := r.Columns()
		v, to := make([]sql.NullString, len(names)), make([]any, len(names))
		for i := range v {
			to[i] = &v[i]
		}
		err := r.Scan(to...)
		all = append(all, v[0].String+","+v[2].String+","+v[3].String)
		return err
	})
	if err == nil {
		fmt.Println("owners", time.Now().UnixMilli(), strings.Join(all, " "))
	}
}

func main() {
	flag.Parse()
	ids.Store(time.Now().UnixMicro())
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	time.AfterFunc(*length, stop)
	weight, sum := func(i int) float64 { return 1 / float64(i+4) }, 0.0
	for i := range *count {
		sum += weight(i)
	}
	go report()
	var wg sync.WaitGroup
	for i := range *count {
		t := &tenant{name: fmt.Sprintf("t%02d", i), share: weight(i) / sum}
		if *fill {
			wg.Go(t.fill)
		} else {
			wg.Go(func() { t.load(ctx); t.audit() })
		}
	}
	wg.Wait()
}
