package expr

import (
	"bytes"
	"compress/zlib"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/bits"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// encoded is the Result of a function that spells bytes in text, or the reverse.
func encoded(binary bool, factor float64) Result {
	return Result{map[bool]string{false: "text", true: "binary"}[binary], func(d *draft) sql.Type {
		width := 64 + int(factor*float64(widthIn(sql.Collation_binary, d.args[0])))
		if binary {
			return stringType(sql.Collation_binary, width)
		}
		return ReturnsText(width).settle(d)
	}}
}

func returnsBytes(width int) Result {
	return Result{"binary", func(*draft) sql.Type { return stringType(sql.Collation_binary, width) }}
}

var encodingFunctions = []*Function{
	{"ascii", "s", toInt64, 0, nil, func(a *Arguments) value.Value {
		raw := a.raw(0)
		return value.Int(int64(bigEndian(raw[:min(len(raw), 1)])))
	}},
	{"ord", "S", toInt64, 0, nil, func(a *Arguments) value.Value {
		charset, first := a.call.collation.CharacterSet(), a.slice(a.Text(0), 0, 1)
		if charset == sql.CharacterSet_utf8mb3 && len(first) > 3 { // of what is no character, only the first byte counts
			first = first[:1]
		}
		return value.Int(int64(bigEndian(datum{value.Text(first), a.at(0).t}.raw(a.Env))))
	}},
	{"char", "i*", Result{"binary", func(d *draft) sql.Type { return stringType(sql.Collation_binary, 4*len(d.args)) }}, TakesNull, nil, characters},
	{"bin", "s", ReturnsText(65), MayBeNull, nil, func(a *Arguments) value.Value { return rebase(a, 10, 2) }},
	{"oct", "s", ReturnsText(65), MayBeNull, nil, func(a *Arguments) value.Value { return rebase(a, 10, 8) }},
	{"conv", "sii", ReturnsText(65), MayBeNull, nil, func(a *Arguments) value.Value { return rebase(a, a.count(1, 0), a.count(2, 0)) }},
	{"hex", "x", hexadecimalText, 0, times(2), toHex},
	{"unhex", "s", encoded(true, 0.5), MayBeNull, times(1), fromHex},
	{"to_base64", "s", encoded(false, 1.4), 0, times(1.4), toBase64},
	{"from_base64", "s", encoded(true, 0.75), MayBeNull, times(2), fromBase64},
	{"crc32", "s", Returns(types.Uint32), 0, nil, func(a *Arguments) value.Value { return value.Uint(uint64(crc32.ChecksumIEEE(asBytes(a.raw(0))))) }},
	{"md5", "s", ReturnsText(32), 0, nil, func(a *Arguments) value.Value { return value.Text(fmt.Sprintf("%x", md5.Sum(asBytes(a.raw(0))))) }},
	{"sha1 sha", "s", ReturnsText(40), 0, nil, func(a *Arguments) value.Value { return value.Text(fmt.Sprintf("%x", sha1.Sum(asBytes(a.raw(0))))) }},
	{"sha2", "si", ReturnsText(128), MayBeNull, nil, sha2},
	{"compress", "s", encoded(true, 1.2), 0, times(2), compress},
	{"uncompress", "s", returnsBytes(unbounded), MayBeNull, nil, uncompress},
	{"uncompressed_length", "s", toInt64, 0, nil, func(a *Arguments) value.Value { return value.Int(uncompressedLength(a.raw(0))) }},
	{"random_bytes", "i", returnsBytes(1024), Varies, nil, randomBytes},
	{"uuid", "", ReturnsText(36), Varies, nil, timedUUID},
	{"uuid_short", "", Returns(types.Uint64), Varies, nil, shortUUID},
	{"is_uuid", "s", toInt64, truthValued, nil, func(a *Arguments) value.Value { return value.Bool(uuidSpelling.MatchString(a.Text(0))) }},
	{"inet_aton", "s", Returns(types.Uint64), MayBeNull, nil, inetAton},
	{"inet_ntoa", "i", ReturnsText(15), MayBeNull, nil, inetNtoa},
	{"inet6_aton", "s", returnsBytes(16), MayBeNull, nil, inet6Aton},
	{"inet6_ntoa", "s", ReturnsText(45), MayBeNull, nil, printAddress},
	{"is_ipv4", "s", toInt64, truthValued, nil, func(a *Arguments) value.Value { return value.Bool(parseAddress(a.Text(0)).Is4()) }},
	{"is_ipv6", "s", toInt64, truthValued, nil, func(a *Arguments) value.Value { return value.Bool(parseAddress(a.Text(0)).Is6()) }},
	{"is_ipv4_compat", "s", toInt64, truthValued, nil, func(a *Arguments) value.Value { return value.Bool(isCompatible(a.Text(0))) }},
	{"is_ipv4_mapped", "s", toInt64, truthValued, nil, func(a *Arguments) value.Value {
		address, _ := netip.AddrFromSlice(asBytes(a.Text(0)))
		return value.Bool(address.Is4In6())
	}},
}

func characters(a *Arguments) value.Value {
	raw := []byte{}
	for i, v := range a.values {
		if !v.IsNull() {
			n := uint32(a.bits(i))
			raw = append(raw, binary.BigEndian.AppendUint32(nil, n)[min(bits.LeadingZeros32(n)/8, 3):]...)
		}
	}
	return value.Bytes(raw)
}

// toHex gives all ones for a number that is out of range.
func toHex(a *Arguments) value.Value {
	x := a.at(0)
	if !kindOf(x.t).isNumber() {
		const digits = "0123456789ABCDEF"
		raw := a.raw(0)
		spelled := make([]byte, 0, 2*len(raw))
		for _, b := range asBytes(raw) {
			spelled = append(spelled, digits[b>>4], digits[b&15])
		}
		return value.Text(encodings.BytesToString(spelled))
	}
	return value.Text(fmt.Sprintf("%X", a.bits(0)))
}

func fromHex(a *Arguments) value.Value {
	text := a.Text(0)
	if len(text)%2 == 1 {
		text = "0" + text
	}
	if raw, err := hex.DecodeString(text); err == nil {
		return value.Bytes(raw)
	}
	return value.Null
}

func toBase64(a *Arguments) value.Value {
	const bytesInLine = 57
	raw := asBytes(a.raw(0))
	text := make([]byte, 0, len(raw)*7/5+4)
	for line := range slices.Chunk(raw, bytesInLine) {
		text = append(base64.StdEncoding.AppendEncode(text, line), '\n')
	}
	return value.Text(encodings.BytesToString(bytes.TrimSuffix(text, []byte("\n"))))
}

var withoutBlanks = strings.NewReplacer(" ", "", "\t", "")

func fromBase64(a *Arguments) value.Value {
	if raw, err := base64.StdEncoding.DecodeString(withoutBlanks.Replace(a.Text(0))); err == nil {
		return value.Bytes(raw)
	}
	return value.Null
}

func sha2(a *Arguments) value.Value {
	switch raw := asBytes(a.raw(0)); a.count(1, 0) {
	case 224:
		return value.Text(fmt.Sprintf("%x", sha256.Sum224(raw)))
	case 0, 256:
		return value.Text(fmt.Sprintf("%x", sha256.Sum256(raw)))
	case 384:
		return value.Text(fmt.Sprintf("%x", sha512.Sum384(raw)))
	case 512:
		return value.Text(fmt.Sprintf("%x", sha512.Sum512(raw)))
	}
	return value.Null
}

// compress writes the length in four bytes, and then a zlib stream.
func compress(a *Arguments) value.Value {
	raw := a.raw(0)
	if raw == "" {
		return value.Text(raw)
	}
	packed := bytes.NewBuffer(binary.LittleEndian.AppendUint32(nil, uint32(len(raw))))
	stream := zlib.NewWriter(packed)
	stream.Write(asBytes(raw)) // a buffer takes everything
	stream.Close()
	return value.Bytes(packed.Bytes())
}

func uncompressedLength(packed string) int64 {
	if len(packed) <= 4 {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(asBytes(packed)) & (1<<30 - 1))
}

// uncompress never inflates more than the header says, and takes a header that is too large for corruption.
func uncompress(a *Arguments) value.Value {
	const bestRatio, errCorrupted = 1032, 1259
	packed := a.raw(0)
	length := uncompressedLength(packed)
	if packed == "" {
		return value.Text(packed)
	} else if length > 0 && length <= bestRatio*int64(len(packed)) && a.reserve(length) {
		raw := make([]byte, length+1)
		if stream, err := zlib.NewReader(strings.NewReader(packed[4:])); err == nil {
			if n, err := io.ReadFull(stream, raw); int64(n) == length && err == io.ErrUnexpectedEOF {
				return value.Bytes(raw[:n:n])
			}
		}
	}
	a.Env.warn(errCorrupted, "ZLIB: Input data corrupted")
	return value.Null
}

func randomBytes(a *Arguments) value.Value {
	n := a.count(0, 0)
	if n < 1 || n > 1024 {
		return a.Fail(sqlerr.Overflow.New("length value is out of range in 'random_bytes'"))
	}
	raw := make([]byte, n)
	a.Env.random().Read(raw)
	return value.Bytes(raw)
}

func inetNtoa(a *Arguments) value.Value {
	if n := a.bits(0); n <= math.MaxUint32 {
		return value.Text(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(n)))).String())
	}
	return value.Null
}

func inet6Aton(a *Arguments) value.Value {
	if address := parseAddress(a.Text(0)); address.IsValid() {
		return value.Bytes(address.AsSlice())
	}
	return value.Null
}

// rebase is CONV. A negative base is that of a signed number.
func rebase(a *Arguments, from, to int) value.Value {
	text := a.Text(0)
	if min(max(from, -from), max(to, -to)) < 2 || max(from, -from, to, -to) > 36 || text == "" {
		return value.Null
	}
	var n uint64
	if kindOf(a.at(0).t) == kindBit || isHexadecimal(a.at(0).t) {
		n = a.bits(0)
	} else {
		n = parseInBase(strings.TrimSpace(text), from)
	}
	if to < 0 {
		return value.Text(strings.ToUpper(strconv.FormatInt(int64(n), -to)))
	}
	return value.Text(strings.ToUpper(strconv.FormatUint(n, to)))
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

// inetAton takes the last part of a short address for its last byte.
func inetAton(a *Arguments) value.Value {
	parts := strings.SplitN(a.Text(0), ".", 5)
	var n uint64
	for i, part := range parts {
		b, err := strconv.ParseUint("0"+part, 10, 8)
		if err != nil || i > 3 || part == "" && i == len(parts)-1 {
			return value.Null
		} else if i < len(parts)-1 {
			b <<= 24 - 8*i
		}
		n |= b
	}
	return value.Uint(n)
}

// parseAddress returns the zero address if text is none.
func parseAddress(text string) netip.Addr {
	if parts := strings.SplitN(text, ".", 5); len(parts) == 4 && !strings.Contains(text, ":") { // which may have leading zeros
		var address [4]byte
		for i, part := range parts {
			b, err := strconv.ParseUint(part, 10, 8)
			address[i] = byte(b)
			if err != nil || len(part) > 3 {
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
func printAddress(a *Arguments) value.Value {
	raw := a.Text(0)
	address, ok := netip.AddrFromSlice([]byte(raw))
	if !ok || !types.IsBinaryType(a.at(0).t) {
		return value.Null
	} else if isCompatible(raw) && raw[12:14] != "\x00\x00" {
		return value.Text("::" + netip.AddrFrom4([4]byte([]byte(raw[12:]))).String())
	}
	text := address.String()
	if i := strings.Index(":"+text+":", ":0:"); i >= 0 && !strings.Contains(text, "::") {
		return value.Text(strings.TrimSuffix(text[:i], ":") + "::" + strings.TrimPrefix(text[i+1:], ":"))
	}
	return value.Text(text)
}

// hexadecimalText is the Result of HEX, which asks a number for an integer.
var hexadecimalText = Result{encoded(false, 2).description, func(d *draft) sql.Type {
	if kindOf(d.args[0].Type()).isNumber() {
		d.args[0] = asOperand(d.args[0], 'i')
	}
	return encoded(false, 2).settle(d)
}}
