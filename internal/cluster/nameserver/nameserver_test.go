package nameserver

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

var example = Server{Domain: "db.test.", Locate: func(database string) netip.Addr {
	switch strings.ToLower(database) {
	case "shop", "a.b":
		return netip.MustParseAddr("10.0.0.1")
	case "six":
		return netip.MustParseAddr("fd00::1")
	}
	return netip.MustParseAddr("10.0.0.9")
}}

func TestEveryNameInTheDomainExistsAndNoOtherIsAnswered(t *testing.T) {
	for question, want := range map[string]string{
		"shop.db.test. A":    "NOERROR 10.0.0.1",
		"sHoP.Db.TEST. A":    "NOERROR 10.0.0.1", // resolvers mix the case, against forgeries
		"a.b.db.test. A":     "NOERROR 10.0.0.1",
		"new.db.test. A":     "NOERROR 10.0.0.9",
		"db.test. A":         "NOERROR 10.0.0.9",
		"six.db.test. AAAA":  "NOERROR fd00::1",
		"six.db.test. A":     "NOERROR nothing for 1 s",
		"shop.db.test. AAAA": "NOERROR nothing for 1 s",
		"db.test. AXFR":      "NOERROR nothing for 1 s",
		"db.test. SOA":       "NOERROR db.test.",
		"shopdb.test. A":     "REFUSED",
		`shop\.db.test. A`:   "REFUSED",
		"test. A":            "REFUSED",
		". NS":               "REFUSED",
	} {
		name, kind, _ := strings.Cut(question, " ")
		reply := example.answer(new(dns.Msg).SetQuestion(name, dns.StringToType[kind]))
		got := dns.RcodeToString[reply.Rcode]
		for _, record := range reply.Answer {
			got += " " + dns.Field(record, 1)
		}
		for _, record := range reply.Ns {
			got += fmt.Sprintf(" nothing for %d s", record.(*dns.SOA).Minttl)
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", question, got, want)
		}
	}
}

func TestOnlyAHostNameIsADomain(t *testing.T) {
	if got, err := ParseDomain("DB.Example.com"); got != "db.example.com." {
		t.Errorf("got %q, %v", got, err)
	}
	for _, bad := range []string{"", ".", "a..b", ".a", "a b", "*.a", "a:53", strings.Repeat("a", 64)} {
		if _, err := ParseDomain(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func FuzzAnyQueryIsAnswered(f *testing.F) {
	seed, _ := new(dns.Msg).SetQuestion("shop.db.test.", dns.TypeA).SetEdns0(4096, true).Pack()
	f.Add(seed)
	f.Add(seed[:12]) // a header that promises a question
	f.Fuzz(func(t *testing.T, data []byte) {
		if query := new(dns.Msg); query.Unpack(data) == nil {
			if _, err := example.answer(query).Pack(); err != nil {
				t.Errorf("%v: %v", query, err)
			}
		}
	})
}
