// Package nameserver gives each database a DNS name, DATABASE.DOMAIN, that leads to its owner.
//
// An answer is only advice, since any node serves any database. So every name in the domain has an address, even
// that of no database. A resolver would remember a denial, and go on failing the clients of one that had just been made.
package nameserver

import (
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/miekg/dns"
)

// lifeSeconds is how long a resolver may keep an answer. It is short because a connection may last for days, wherever it was sent.
const lifeSeconds = 1

// Domain is the suffix of the databases' names, in lower case and with its final dot.
type Domain string

// ParseDomain takes a name such as db.example.com.
func ParseDomain(name string) (Domain, error) {
	const allowed = "abcdefghijklmnopqrstuvwxyz0123456789-_."
	canonical := dns.CanonicalName(name)
	if _, ok := dns.IsDomainName(name); !ok || canonical == "." || strings.Trim(canonical, allowed) != "" {
		return "", fmt.Errorf("%q is not a domain, such as db.example.com", name)
	}
	return Domain(canonical), nil
}

// Server answers for one domain, and refuses all other questions.
type Server struct {
	Domain Domain
	// Locate returns where the clients of a database should connect, whether or not there is one of that name. It must not wait.
	Locate func(database string) netip.Addr
}

// Serve answers on both sockets, in the background, until they are closed.
func (s Server) Serve(udp net.PacketConn, tcp net.Listener) {
	go dns.ActivateAndServe(tcp, nil, s)
	go dns.ActivateAndServe(nil, udp, s)
}

// ServeDNS implements dns.Handler.
func (s Server) ServeDNS(w dns.ResponseWriter, query *dns.Msg) { w.WriteMsg(s.answer(query)) }

func (s Server) answer(query *dns.Msg) *dns.Msg {
	reply := &dns.Msg{Compress: true} // with which the longest fits in a datagram
	if query.IsEdns0() != nil {
		reply.SetEdns0(dns.MinMsgSize, false)
	}
	if query.Opcode != dns.OpcodeQuery || len(query.Question) != 1 {
		return reply.SetRcode(query, dns.RcodeRefused)
	}
	question, domain := query.Question[0], string(s.Domain)
	if question.Qclass != dns.ClassINET || !dns.IsSubDomain(domain, question.Name) {
		return reply.SetRcode(query, dns.RcodeRefused)
	}
	reply.SetReply(query).Authoritative = true
	database := strings.TrimSuffix(question.Name[:len(question.Name)-len(domain)], ".")
	switch address := s.Locate(database); {
	case question.Qtype == dns.TypeA && address.Is4():
		reply.Answer = []dns.RR{&dns.A{Hdr: header(question.Name, dns.TypeA), A: address.AsSlice()}}
	case question.Qtype == dns.TypeAAAA && address.Is6():
		reply.Answer = []dns.RR{&dns.AAAA{Hdr: header(question.Name, dns.TypeAAAA), AAAA: address.AsSlice()}}
	case question.Qtype == dns.TypeSOA && database == "":
		reply.Answer = s.authority()
	default: // the name exists, and has no record of that type
		reply.Ns = s.authority()
	}
	return reply
}

func (s Server) authority() []dns.RR {
	domain := string(s.Domain)
	return []dns.RR{&dns.SOA{Hdr: header(domain, dns.TypeSOA), Ns: domain, Mbox: domain, Serial: 1, Minttl: lifeSeconds}}
}

func header(name string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: lifeSeconds}
}
