package expr

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

func (x datum) storeString(env *Env, to sql.StringType) (value.Value, error) {
	var overflow *Misfit
	text, err := Text(env, x.v, x.t)
	if err != nil {
		return value.Null, err
	} else if kindOf(x.t).isNumber() {
		text, overflow = x.numberWithin(text, int(to.MaxCharacterLength()))
	}
	if kindOf(to) == kindBytes {
		raw := datum{value.Text(text), x.t}.raw(env)
		if err := env.takeRefusal(); err != nil {
			return value.Null, err
		}
		stored, err := storeBytes(raw, to)
		if err == nil && overflow != nil {
			return stored, overflow
		}
		return stored, err
	}
	text, misfit := storedCharacters(text, kindOf(x.t) == kindBytes, to.CharacterSet())
	var end int
	if types.IsTextBlob(to) {
		end = offsetWithin(text, to.CharacterSet(), int(to.MaxByteLength()))
	} else {
		end = offsetOf(text, int(to.MaxCharacterLength()), false)
	}
	if strings.TrimRight(text[end:], " ") != "" { // spaces that do not fit are dropped
		misfit = cmp.Or(misfit, tooLong)
	}
	text = text[:end]
	if to.Type() == sqltypes.Char {
		text = strings.TrimRight(text, " ")
	}
	if misfit = cmp.Or(misfit, overflow); misfit != nil {
		return value.Text(text), misfit
	}
	return value.Text(text), nil
}

// numberWithin gives a quotient as many of its hidden places as fit, and a double as many of its own.
func (x datum) numberWithin(text string, width int) (string, *Misfit) {
	const leastNormal = 0x1p-1022 // a smaller double has digits beyond those that tell it from its neighbours
	if ok := x.v.Form() == value.FormDecimal; ok && hasHiddenPlaces(x.t) && placesIn(x.v) > scaleOf(x.t) {
		full := bare(x.v).text()
		return full[:min(len(full), max(width, len(text)))], nil
	} else if ok && ownPlaces(x.v, x.t) < scaleOf(x.t) {
		return datum{x.v, decimalType(maxPrecision, ownPlaces(x.v, x.t), false)}.text(), nil
	} else if kindOf(x.t) != kindFloat {
		return text, nil
	} else if f := x.float(nil); f != 0 && (len(text) > width || math.Abs(f) < leastNormal) {
		short, fits := shortenFloat(f, width)
		return short, unless(fits, tooLong)
	}
	return text, nil
}

// leadingDigits returns at most so many digits of a positive number, but at least one, and the power of ten of the first.
// They do not end in 0. If more than 14 are asked for, MySQL stops at those that tell the number from its neighbours.
func leadingDigits(f float64, most int) (digits string, power int) {
	const alwaysComputed = 14
	split := func(places int) (string, int) {
		mantissa, exponent, _ := strings.Cut(strconv.FormatFloat(f, 'e', places, 64), "e")
		power, _ := strconv.Atoi(exponent)
		return strings.TrimRight(strings.Replace(mantissa, ".", "", 1), "0"), power
	}
	if digits, power = split(-1); most > alwaysComputed && len(digits) <= most {
		return digits, power
	}
	return split(max(most, 1) - 1)
}

// withoutExponent spells what leadingDigits returns.
func withoutExponent(digits string, power int) string {
	if power < 0 {
		return "0." + strings.Repeat("0", -power-1) + digits
	} else if whole := power + 1; whole < len(digits) {
		return digits[:whole] + "." + digits[whole:]
	}
	return digits + strings.Repeat("0", power+1-len(digits))
}

// shortenFloat writes as many digits of a number other than 0 as fit in a width, with an exponent if that leaves room for more.
// If it does not fit, the text may be longer than the width.
func shortenFloat(f float64, width int) (text string, fits bool) {
	if f < 0 {
		if text, fits = shortenFloat(-f, width-1); text != "0" {
			text = "-" + text
		}
		return text, fits
	}
	digits, power := leadingDigits(f, width)
	plain, exponent := withoutExponent(digits, power), "e"+strconv.Itoa(power)
	// Just below 1, an exponent is used only if the zeros leave no room for a digit, and it does.
	needsExponent := power < -3 || power >= width || power < 0 && width <= 1-power && width > len(exponent)
	if len(plain) <= width {
		if power >= -15 && (power < 15 || len(digits) > power+1) {
			return plain, true
		}
	} else if !needsExponent {
		places := width - max(power, 0) - len("0.")
		text = strconv.FormatFloat(f, 'f', max(places, 0), 64)
		if places > 0 {
			text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
		}
		return text, width > 1 || power >= 0
	}
	room := width - len(exponent)
	if len(digits) > 1 { // MySQL sets a place aside for the point, even if it then keeps only one digit
		room--
	}
	if room < len(digits) {
		digits, power = leadingDigits(f, room)
	}
	return withoutExponent(digits, 0) + "e" + strconv.Itoa(power), room > 0
}

// offsetWithin returns the length of the longest start of text that takes at most so many bytes in a character set.
func offsetWithin(text string, charset sql.CharacterSetID, bytes int) int {
	switch charset {
	case sql.CharacterSet_utf8mb4, sql.CharacterSet_utf8mb3:
		return len(wholeCharacters(text, bytes))
	case sql.CharacterSet_utf16:
		for offset, c := range text {
			bytes -= 2 * utf16.RuneLen(c)
			if bytes < 0 {
				return offset
			}
		}
		return len(text)
	}
	return offsetOf(text, bytes/int(charset.MaxLength()), false) // in the others, all characters have one width
}

// wholeCharacters cuts text to at most so many bytes, without splitting a character.
func wholeCharacters(text string, bytes int) string {
	for bytes > 0 && bytes < len(text) && !utf8.RuneStart(text[bytes]) {
		bytes--
	}
	return text[:min(bytes, len(text))]
}

// storedCharacters returns as much of text as is valid, with ? for what the character set lacks.
func storedCharacters(text string, isBytes bool, charset sql.CharacterSetID) (string, *Misfit) {
	if isBytes && charset != sql.CharacterSet_utf8mb4 {
		if decoded, ok := decodeFrom(charset, text); ok {
			text = decoded
		}
	}
	var misfit *Misfit
	if !utf8.ValidString(text) {
		valid := len(types.TruncateInvalidUTF8(asBytes(text)))
		shown := strings.ReplaceAll(fmt.Sprintf(" % .6X", text[valid:]), " ", `\x`)
		text, misfit = text[:valid], &Misfit{sqlerr.WrongString, "Incorrect string value: '" + shown + "'"}
	}
	text, lacked := narrow(charset, text)
	if lacked != 0 {
		misfit = &Misfit{sqlerr.WrongString, fmt.Sprintf("Incorrect string value: %U, which %s lacks,", lacked, charset.Name())}
	}
	return text, misfit
}

func storeBytes(raw string, to sql.StringType) (value.Value, error) {
	switch width := to.MaxByteLength(); {
	case int64(len(raw)) > width:
		return value.Text(raw[:width]), tooLong
	case to.Type() == sqltypes.Binary:
		raw += strings.Repeat("\x00", int(width)-len(raw))
	}
	return value.Text(raw), nil
}
