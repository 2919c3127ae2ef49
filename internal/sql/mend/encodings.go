package mend

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/big"
	"math/bits"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// encodings turn one spelling of a value into another. They keep go-mysql-server's type.
var encodings = map[string]func(*arguments) any{
	"bin":        func(a *arguments) any { return rebase(a, 10, 2) },
	"oct":        func(a *arguments) any { return rebase(a, 10, 8) },
	"conv":       func(a *arguments) any { return rebase(a, a.count(1, 0), a.count(2, 0)) },
	"bit_count":  countBits,
	"soundex":    soundex,
	"export_set": exportSet,
	"space":      func(a *arguments) any { return strings.Repeat(" ", max(a.count(0, 0), 0)) },
	"inet_aton":  inetAton,
	"inet_ntoa": func(a *arguments) any {
		if n := a.bits(0); n <= math.MaxUint32 {
			return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(n)))).String()
		}
		return nil
	},
	"inet6_aton": func(a *arguments) any {
		if address := parseAddress(a.text(0)); address.IsValid() {
			return address.AsSlice()
		}
		return nil
	},
	"inet6_ntoa":     printAddress,
	"is_ipv4_compat": func(a *arguments) any { return isCompatible(a.text(0)) && types.IsBinaryType(a.types[0]) },
	"is_uuid":        func(a *arguments) any { return uuidSpelling.MatchString(a.text(0)) },
	"validate_password_strength": func(a *arguments) any {
		a.check(sqlerr.Unsupported.New("VALIDATE_PASSWORD_STRENGTH is not supported"))
		return nil
	},
	"is_ipv4": func(a *arguments) any { return parseAddress(a.text(0)).Is4() },
	"is_ipv6": func(a *arguments) any { return parseAddress(a.text(0)).Is6() },

	"crc32": func(a *arguments) any { return a.convert(crc32.ChecksumIEEE([]byte(a.raw(0)))) },
	"ascii": func(a *arguments) any { return a.convert((a.raw(0) + "\x00")[0]) },
	"ord":   ordinal,
	"from_base64": func(a *arguments) any {
		if raw, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(a.text(0)), "")); err == nil {
			return raw
		}
		return nil
	},

	"unhex": given("s"), "md5": given("b"), "sha1": given("b"), "sha2": given("bi"), "to_base64": given("b"), "compress": given("b"),
}

// given is go-mysql-server's function, with each argument read as a string, as bytes or as an integer.
func given(kinds string) func(*arguments) any {
	return func(a *arguments) any {
		for i := range a.values {
			switch kinds[i] {
			case 's':
				a.values[i], a.types[i] = strings.ToValidUTF8(a.text(i), "?"), types.LongText
			case 'b':
				a.values[i], a.types[i] = []byte(a.raw(i)), types.LongBlob
			default:
				a.values[i], a.types[i] = int64(a.count(i, 0)), types.Int64
			}
		}
		return a.unmended()
	}
}

// raw returns an argument's bytes in its own character set.
func (a *arguments) raw(i int) string {
	if t, ok := a.types[i].(sql.TypeWithCollation); ok && !types.IsBinaryType(a.types[i]) {
		if set := t.Collation().CharacterSet(); set != sql.CharacterSet_utf8mb4 && set.Encoder() != nil {
			return string(set.Encoder().EncodeReplaceUnknown([]byte(a.text(i))))
		}
	}
	return a.text(i)
}

// ordinal is ORD, the bytes of the first character as a number.
func ordinal(a *arguments) any {
	text := a.text(0)
	_, width := utf8.DecodeRuneInString(text)
	if types.IsBinaryType(a.types[0]) || types.IsBit(a.types[0]) {
		width = min(width, 1)
	}
	a.values[0] = text[:width]
	return a.convert(new(big.Int).SetBytes([]byte(a.raw(0))).Uint64())
}

// rebase is CONV. A negative base is that of a signed number.
func rebase(a *arguments, from, to int) any {
	text := a.text(0)
	if min(max(from, -from), max(to, -to)) < 2 || max(from, -from, to, -to) > 36 || text == "" {
		return nil
	}
	var n uint64
	if types.IsBit(a.types[0]) || types.IsBinaryType(a.types[0]) && IsHexadecimal(a.operands[0]) {
		n = a.bits(0)
	} else {
		n = parseInBase(strings.TrimSpace(text), from)
	}
	if to < 0 {
		return strings.ToUpper(strconv.FormatInt(int64(n), -to))
	}
	return strings.ToUpper(strconv.FormatUint(n, to))
}

// parseInBase reads as many digits as there are, and gives the nearest number of 64 bits.
func parseInBase(text string, base int) uint64 {
	digits, negative := strings.CutPrefix(strings.TrimPrefix(text, "+"), "-")
	radix := max(base, -base)
	if end := strings.IndexFunc(strings.ToLower(digits), func(r rune) bool {
		return !strings.ContainsRune("0123456789abcdefghijklmnopqrstuvwxyz"[:radix], r)
	}); end >= 0 {
		digits = digits[:end]
	}
	if base < 0 {
		if negative {
			digits = "-" + digits
		}
		n, _ := strconv.ParseInt(digits, radix, 64)
		return uint64(n)
	}
	n, err := strconv.ParseUint(digits, radix, 64)
	if negative && err == nil {
		return -n
	}
	return n
}

// hexOfNumber is HEX, which unlike others gives all ones for a number that is out of range.
func hexOfNumber(a *arguments) any {
	n := a.whole(0)
	if types.IsFloat(a.types[0]) {
		n, _ = big.NewFloat(math.Round(a.float(0))).Int(nil)
	}
	switch {
	case n.IsUint64():
		return fmt.Sprintf("%X", n.Uint64())
	case n.IsInt64():
		return fmt.Sprintf("%X", uint64(n.Int64()))
	}
	return strings.Repeat("F", 16)
}

// mendChar keeps the character set, which go-mysql-server's CHAR loses when its arguments change.
func mendChar(ctx *sql.Context, e sql.Expression) sql.Expression {
	t := e.Type(ctx).(sql.StringType)
	mended := lenientCall{&call{e, t, func(a *arguments) any {
		var raw []byte
		for i, v := range a.values {
			if v != nil {
				n := uint32(a.bits(i))
				raw = append(raw, binary.BigEndian.AppendUint32(nil, n)[min(bits.LeadingZeros32(n)/8, 3):]...)
			}
		}
		if types.IsBinaryType(t) {
			return string(raw)
		} else if text, ok := t.CharacterSet().Encoder().Decode(raw); ok && utf8.Valid(text) {
			return string(text)
		}
		return nil
	}}}
	if types.IsBinaryType(t) {
		return mended
	}
	const ofLiteral = 4
	return collated{mended, t, ofLiteral}
}

func soundex(a *arguments) any {
	const codes = "01230120022455012623010202"
	var sound []rune
	last := '0'
	for _, r := range a.text(0) {
		code := '0'
		if 'a' <= r && r <= 'z' {
			r = unicode.ToUpper(r)
		}
		if 'A' <= r && r <= 'Z' {
			code = rune(codes[r-'A'])
		} else if r < 0xC0 {
			continue
		}
		if len(sound) == 0 {
			sound, last = append(sound, r), code
		} else if code != '0' && code != last {
			sound, last = append(sound, code), code
		}
	}
	if len(sound) == 0 {
		return ""
	}
	return string(sound) + "000"[min(len(sound)-1, 3):]
}

var quoting = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\x1a", `\Z`)

func quote(a *arguments) any {
	if a.values[0] == nil {
		return "NULL"
	}
	return "'" + quoting.Replace(a.text(0)) + "'"
}

func exportSet(a *arguments) any {
	set, separator, n := a.bits(0), ",", a.count(4, 64)
	if len(a.values) > 3 {
		separator = a.text(3)
	}
	if n < 0 || n > 64 {
		n = 64
	}
	words := make([]string, n)
	for i := range words {
		words[i] = a.text(2 - int(set>>i&1))
	}
	return strings.Join(words, separator)
}

func makeSet(a *arguments) any {
	if a.values[0] == nil {
		return nil
	}
	var words []string
	for i, set := 1, a.bits(0); i < len(a.values); i, set = i+1, set>>1 {
		if set&1 != 0 && a.values[i] != nil {
			words = append(words, a.text(i))
		}
	}
	return strings.Join(words, ",")
}

func elt(a *arguments) any {
	if i := a.count(0, 0); a.values[0] != nil && i > 0 && i < len(a.values) && a.values[i] != nil {
		return a.text(i)
	}
	return nil
}

// fieldOfNumbers is FIELD where not all are strings.
func fieldOfNumbers(a *arguments) any {
	exact := !slices.ContainsFunc(a.types, func(t sql.Type) bool { return !isExact(t) && t != types.Null })
	for i := 1; i < len(a.values) && a.values[0] != nil; i++ {
		if a.values[i] != nil && (exact && a.exact(0).Cmp(a.exact(i)) == 0 || !exact && a.float(0) == a.float(i)) {
			return a.convert(i)
		}
	}
	return a.convert(0)
}

// inetAton takes the last part of a short address for its last byte.
func inetAton(a *arguments) any {
	parts := strings.SplitN(a.text(0), ".", 5)
	var n uint64
	for i, part := range parts {
		b, err := strconv.ParseUint("0"+part, 10, 8)
		if err != nil || i > 3 || part == "" && i == len(parts)-1 {
			return nil
		} else if i < len(parts)-1 {
			b <<= 24 - 8*i
		}
		n |= b
	}
	return a.convert(n)
}

// parseAddress returns the zero address if text is none.
func parseAddress(text string) netip.Addr {
	if parts := strings.SplitN(text, ".", 5); len(parts) == 4 && !strings.Contains(text, ":") { // which may have leading zeros
		var address [4]byte
		for i, part := range parts {
			b, err := strconv.ParseUint(part, 10, 8)
			if address[i] = byte(b); err != nil || len(part) > 3 {
				return netip.Addr{}
			}
		}
		return netip.AddrFrom4(address)
	}
	if address, _ := netip.ParseAddr(text); address.Zone() == "" {
		return address
	}
	return netip.Addr{}
}

var uuidSpelling = regexp.MustCompile(`(?i)^([0-9a-f]{32}|[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}|\{[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}\})$`)

// isCompatible reports whether raw is an IPv4 address after 96 zeros, and not :: or ::1.
func isCompatible(raw string) bool {
	return len(raw) == 16 && strings.Trim(raw[:12], "\x00") == "" && binary.BigEndian.Uint32([]byte(raw[12:])) > 1
}

// printAddress is INET6_NTOA, which leaves out even a single group of zeros.
func printAddress(a *arguments) any {
	raw := a.text(0)
	address, ok := netip.AddrFromSlice([]byte(raw))
	if !ok || !types.IsBinaryType(a.types[0]) {
		return nil
	} else if isCompatible(raw) && raw[12:14] != "\x00\x00" {
		return "::" + netip.AddrFrom4([4]byte([]byte(raw[12:]))).String()
	}
	text := address.String()
	if i := strings.Index(":"+text+":", ":0:"); i >= 0 && !strings.Contains(text, "::") {
		return strings.TrimSuffix(text[:i], ":") + "::" + strings.TrimPrefix(text[i+1:], ":")
	}
	return text
}
