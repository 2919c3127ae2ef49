package differential

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

var lineItems = flag.Int("line-items", 300_000, "about how many rows the largest table of the TPC-H workload has")

// TestTPCH runs 22 queries after those of TPC-H, on data shaped like its own. It requires MariaDB's answers, and reports
// the times of both, warm. It is not the TPC-H benchmark: the generator and the texts are ours.
func TestTPCH(t *testing.T) {
	p := startPairs(t, "tpch")[0]
	p.loadTPCH(*lineItems)
	var logRatios []float64
	for i, s := range readStatements(t, "testdata/tpch.sql") {
		s.ordered = true
		t.Run(fmt.Sprint("Q", i+1), func(t *testing.T) {
			got, ours := p.ours.timed(t, s)
			want, theirs := p.theirs.timed(t, s)
			if got.err != nil || got.text != want.text || got.text == "" {
				t.Errorf("Varve:   %.300s %v\nMariaDB: %.300s %v", got.text, got.err, want.text, want.err)
			}
			ratio := ours.Seconds() / theirs.Seconds()
			logRatios = append(logRatios, math.Log(ratio))
			t.Logf("Varve %v, MariaDB %v: %.2f times", ours.Round(time.Millisecond/10), theirs.Round(time.Millisecond/10), ratio)
			if ratio > 3 {
				t.Log("\n" + p.explain(s))
			}
		})
	}
	var sum float64
	for _, r := range logRatios {
		sum += r
	}
	t.Logf("the geometric mean of the times is %.2f times MariaDB's", math.Exp(sum/float64(len(logRatios))))
}

// timed returns the quickest of three runs.
func (c *client) timed(t *testing.T, s statement) (reply answer, quickest time.Duration) {
	quickest = math.MaxInt64
	for range 3 {
		start := time.Now()
		reply = c.run(t.Context(), s)
		quickest = min(quickest, time.Since(start))
	}
	return reply, quickest
}

var (
	regions = strings.Split("AFRICA,AMERICA,ASIA,EUROPE,MIDDLE EAST", ",")
	// The nation at position i is in the region at i%5.
	nations = strings.Split("ALGERIA,ARGENTINA,CHINA,FRANCE,EGYPT,ETHIOPIA,BRAZIL,INDIA,GERMANY,IRAN,KENYA,CANADA,INDONESIA,ROMANIA,IRAQ,"+
		"MOROCCO,PERU,JAPAN,RUSSIA,JORDAN,MOZAMBIQUE,UNITED STATES,VIETNAM,UNITED KINGDOM,SAUDI ARABIA", ",")
	colours = strings.Fields(`amber aqua ash beige black blue brass brick brown cedar cherry clay coal copper coral cream cyan denim ebony fern
		flax forest frost gold grape green grey hazel honey indigo ivory jade lemon lilac lime linen maple mint moss navy ochre olive onyx peach
		pearl pine pink plum red rose ruby rust sage sand silver sky slate snow steel straw tan teal violet walnut wheat white wine yellow`)
	remarks = strings.Fields("special requests packages arrive late early boxed loose checked twice urgent routine pallets damp sealed heavy")
)

func (p *pair) loadTPCH(lineItems int) {
	r := rand.New(rand.NewPCG(3, 4))
	orders := lineItems / 4
	customers, parts, suppliers := orders/10, lineItems/30, lineItems/600
	between := func(low, high int) int { return low + r.IntN(high-low+1) }
	money := func(cents int) string { return fmt.Sprintf("%.2f", float64(cents)/100) }
	oneOf := func(words string) string { return pick(r, strings.Split(words, ",")) }
	words := func(from []string, count int) string {
		some := make([]string, count)
		for i := range some {
			some[i] = pick(r, from)
		}
		return strings.Join(some, " ")
	}
	date := func(day int) string { return time.Date(1992, 1, 1+day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly) }
	row := func(values ...any) string {
		return strings.TrimSuffix(fmt.Sprintf(strings.Repeat("'%v',", len(values)), values...), ",")
	}
	contact := func(role string, i int) []any {
		nation := r.IntN(25)
		return []any{i, fmt.Sprintf("%s#%09d", role, i), words(colours, 3), nation, fmt.Sprintf("%d-%d-%d", 10+nation, between(100, 999), between(1000, 9999)), money(between(-99999, 999999))}
	}
	supplierOf := func(part, nth int) int { return (part+nth*(suppliers/4))%suppliers + 1 }
	priceOf := func(part int) int { return 90000 + part%1000*100 + part/10%20001 }

	p.load("region", "r_regionkey int primary key, r_name char(25) not null", 5, func(i int) string { return row(i-1, regions[i-1]) })
	p.load("nation", "n_nationkey int primary key, n_name char(25) not null, n_regionkey int not null, key (n_regionkey)", 25, func(i int) string {
		return row(i-1, nations[i-1], (i-1)%5)
	})
	p.load("supplier", `s_suppkey int primary key, s_name char(25) not null, s_address varchar(40) not null, s_nationkey int not null, s_phone char(15) not null,
		s_acctbal decimal(15,2) not null, s_comment varchar(101) not null, key (s_nationkey)`, suppliers, func(i int) string {
		return row(append(contact("Supplier", i), words(remarks, 6)+map[bool]string{true: " Customer sent Complaints"}[i%97 == 0])...)
	})
	p.load("customer", `c_custkey int primary key, c_name varchar(25) not null, c_address varchar(40) not null, c_nationkey int not null, c_phone char(15) not null,
		c_acctbal decimal(15,2) not null, c_mktsegment char(10) not null, c_comment varchar(117) not null, key (c_nationkey)`, customers, func(i int) string {
		return row(append(contact("Customer", i), oneOf("AUTOMOBILE,BUILDING,FURNITURE,MACHINERY,HOUSEHOLD"), words(remarks, 9))...)
	})
	p.load("part", `p_partkey int primary key, p_name varchar(55) not null, p_mfgr char(25) not null, p_brand char(10) not null, p_type varchar(25) not null,
		p_size int not null, p_container char(10) not null, p_retailprice decimal(15,2) not null, p_comment varchar(23) not null`, parts, func(i int) string {
		maker := between(1, 5)
		return row(i, words(colours, 5), fmt.Sprint("Manufacturer#", maker), fmt.Sprint("Brand#", maker*10+between(1, 5)),
			oneOf("STANDARD,SMALL,MEDIUM,LARGE,ECONOMY,PROMO")+oneOf(" ANODIZED, BURNISHED, PLATED, POLISHED, BRUSHED")+oneOf(" TIN, NICKEL, BRASS, STEEL, COPPER"),
			between(1, 50), oneOf("SM,LG,MED,JUMBO,WRAP")+oneOf(" CASE, BOX, BAG, JAR, PKG, PACK, CAN, DRUM"), money(priceOf(i)), words(remarks, 2))
	})
	p.load("partsupp", `ps_partkey int not null, ps_suppkey int not null, ps_availqty int not null, ps_supplycost decimal(15,2) not null,
		ps_comment varchar(199) not null, primary key (ps_partkey, ps_suppkey), key (ps_suppkey)`, 4*parts, func(i int) string {
		return row((i+3)/4, supplierOf((i+3)/4, i%4), between(1, 9999), money(between(100, 100000)), words(remarks, 16))
	})

	const today = 1263 // 1995-06-17, after which nothing has been shipped or returned
	var lines []string
	p.load("orders", `o_orderkey int primary key, o_custkey int not null, o_orderstatus char(1) not null, o_totalprice decimal(15,2) not null,
		o_orderdate date not null, o_orderpriority char(15) not null, o_clerk char(15) not null, o_shippriority int not null, o_comment varchar(79) not null,
		key (o_custkey), key (o_orderdate)`, orders, func(order int) string {
		placed, total, statuses := r.IntN(2405), 0, ""
		for line := range between(1, 7) {
			part, quantity, shipped := between(1, parts), between(1, 50), placed+between(1, 121)
			received, flag, status := shipped+between(1, 30), "N", "O"
			if received <= today {
				flag = oneOf("R,A")
			}
			if shipped <= today {
				status = "F"
			}
			total, statuses = total+quantity*priceOf(part), statuses+status
			lines = append(lines, row(order, line+1, part, supplierOf(part, r.IntN(4)), quantity, money(quantity*priceOf(part)), money(r.IntN(11)), money(r.IntN(9)),
				flag, status, date(shipped), date(placed+between(30, 90)), date(received), oneOf("DELIVER IN PERSON,COLLECT COD,NONE,TAKE BACK RETURN"),
				oneOf("REG AIR,AIR,RAIL,SHIP,TRUCK,MAIL,FOB"), words(remarks, 4)))
		}
		status := statuses[:1]
		if strings.Trim(statuses, status) != "" {
			status = "P"
		}
		// A third of the customers never order.
		return row(order, 3*r.IntN(customers/3)+between(1, 2), status, money(total), date(placed), oneOf("1-URGENT,2-HIGH,3-MEDIUM,4-NOT SPECIFIED,5-LOW"),
			fmt.Sprintf("Clerk#%09d", between(1, 1000)), 0, words(remarks, 6))
	})
	p.load("lineitem", `l_orderkey int not null, l_linenumber int not null, l_partkey int not null, l_suppkey int not null, l_quantity decimal(15,2) not null,
		l_extendedprice decimal(15,2) not null, l_discount decimal(15,2) not null, l_tax decimal(15,2) not null, l_returnflag char(1) not null,
		l_linestatus char(1) not null, l_shipdate date not null, l_commitdate date not null, l_receiptdate date not null, l_shipinstruct char(25) not null,
		l_shipmode char(10) not null, l_comment varchar(44) not null, primary key (l_orderkey, l_linenumber), key (l_partkey, l_suppkey), key (l_suppkey),
		key (l_shipdate)`, len(lines), func(i int) string { return lines[i-1] })
	p.node.checkpoint(p.t, p.ours.name)
}
