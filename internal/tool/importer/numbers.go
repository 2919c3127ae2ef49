package importer

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

var (
	errNoNumber = errors.New("is not a number; leave out any unit, or if it stands for NULL say so with --null")
	errTwoMarks = errors.New("has another decimal mark than earlier numbers of this file; name the right one with --decimal")

	// numberForms has, by decimal mark, a number whose thousands may be grouped.
	numberForms = map[byte]*regexp.Regexp{
		'.': regexp.MustCompile(`^([+-]?)([1-9]\d{0,2}(?:[,'’ \x{a0}\x{202f}]\d{3})+|\d*)(?:\.(\d*))?([eE][+-]?\d{1,3})?$`),
		',': regexp.MustCompile(`^([+-]?)([1-9]\d{0,2}(?:[.'’ \x{a0}\x{202f}]\d{3})+|\d*)(?:,(\d*))?([eE][+-]?\d{1,3})?$`),
	}
	truths = map[string]string{"true": "1", "false": "0"}
)

func isDigit(r rune) bool { return '0' <= r && r <= '9' }

func isDigits(text string) bool { return text != "" && strings.TrimLeftFunc(text, isDigit) == "" }

// readNumber returns a number as MySQL writes it, or "" if the text is none under that decimal mark.
func readNumber(text string, mark byte) string {
	parts := numberForms[mark].FindStringSubmatch(text)
	if parts == nil || parts[2]+parts[3] == "" || parts[4] != "" && strings.TrimLeftFunc(parts[2], isDigit) != "" {
		return ""
	}
	whole := strings.Join(strings.FieldsFunc(parts[2], func(r rune) bool { return !isDigit(r) }), "")
	return parts[1] + whole + strings.TrimSuffix("."+parts[3], ".") + strings.ToLower(parts[4])
}

// number reads a number under whichever decimal mark it makes sense with. It never guesses that a mark groups thousands.
func (v *values) number(text string, hasFraction bool) (string, error) {
	whole, fraction, pointed := strings.Cut(strings.TrimPrefix(text, "-"), ".")
	switch {
	case isDigits(whole) && (!pointed || isDigits(fraction) && hasFraction && v.shownMark == '.'): // this only saves time
		return text, nil
	case v.Decimal != 0:
		return v.shown(readNumber(text, v.Decimal), v.Decimal)
	}
	return v.numberByEitherMark(text, hasFraction)
}

func (v *values) numberByEitherMark(text string, hasFraction bool) (string, error) {
	byPoint, byComma := readNumber(text, '.'), readNumber(text, ',')
	switch {
	case byPoint == byComma:
		return v.shown(byPoint, v.shownMark)
	case byComma == "":
		return v.shown(byPoint, '.')
	case byPoint == "":
		return v.shown(byComma, ',')
	case hasFraction && strings.Contains(text, ",") && v.shownMark == ',':
		return byComma, nil
	case hasFraction && strings.Contains(text, ".") && (v.shownMark == '.' || v.shownMark == 0 && !v.mayUseComma):
		return v.shown(byPoint, '.')
	}
	return "", fmt.Errorf("could be %s or %s; give --decimal . for the first, or --decimal , for the second", byPoint, byComma)
}

// shown returns a number that has been read, and remembers its decimal mark.
func (v *values) shown(number string, mark byte) (string, error) {
	switch {
	case number == "" && v.Decimal != 0:
		return "", fmt.Errorf("is not a number with the decimal mark %q", v.Decimal)
	case number == "":
		return "", errNoNumber
	case v.shownMark != 0 && v.shownMark != mark:
		return "", errTwoMarks
	}
	v.shownMark = mark
	return number, nil
}

// float refuses a number that has more digits than the nearest float has right.
func (v *values) float(c *column, text string) (number string, err error) {
	if strings.Contains(c.fullType, ",") { // as in DOUBLE(8,2)
		number, err = v.decimal(c, text)
	} else {
		number, err = v.number(text, true)
	}
	bits := 64
	if c.dataType == "float" {
		bits = 32
	}
	if err == nil && !v.mayRound && !survivesAsFloat(number, bits) {
		return "", fmt.Errorf("has more digits than %s keeps; change the column, or give --allow-warnings to round it", c.fullType)
	}
	return number, err
}

// survivesAsFloat reports whether the nearest float gives the number back, when it is printed with as many digits, or with as few as tell it from others.
func survivesAsFloat(number string, bits int) bool {
	nearest, _ := strconv.ParseFloat(number, bits) // an infinity has no digits
	digits := significantDigits(number)
	return digits == significantDigits(strconv.FormatFloat(nearest, 'e', -1, bits)) ||
		digits == significantDigits(strconv.FormatFloat(nearest, 'e', len(digits)-1, bits))
}

func significantDigits(number string) string {
	mantissa, _, _ := strings.Cut(number, "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "+-0")
}

func (v *values) integer(c *column, text string) (string, error) {
	if truth, ok := truths[strings.ToLower(text)]; ok {
		return truth, nil
	}
	return v.decimal(c, text)
}

// decimal refuses a number of which a digit would be lost, or has been.
func (v *values) decimal(c *column, text string) (string, error) {
	const spreadsheetsRoundFrom = 11 // the exponent of a number that they show, and save, with six digits
	number, err := v.number(text, c.digits > 0)
	if _, exponent, scientific := strings.Cut(number, "e"); scientific {
		power, _ := strconv.Atoi(exponent)
		if power >= spreadsheetsRoundFrom && !v.mayRound {
			return "", errors.New("has probably been rounded by a spreadsheet; save it with all its digits, or give --allow-warnings")
		}
		exact, _ := new(big.Rat).SetString(number) // the exponent has three digits at most
		digits, _ := exact.FloatPrec()
		number = exact.FloatString(digits)
	}
	if err != nil {
		return "", err
	}
	return v.fit(c, number)
}

// fit cuts the zeros that a column has no room for off a number or a time, and refuses any other such digit.
func (v *values) fit(c *column, text string) (string, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	switch {
	case len(fraction) <= c.digits:
		return text, nil
	case strings.Trim(fraction[c.digits:], "0") == "":
		return whole + "0"[min(len(strings.TrimLeft(whole, "+-")), 1):] + strings.TrimSuffix("."+fraction[:c.digits], "."), nil
	case v.mayRound:
		return text, nil
	}
	return "", fmt.Errorf("has more decimal places than %s keeps; change the column, or give --allow-warnings to round it", c.fullType)
}

func (v *values) bits(c *column, text string) (string, error) {
	if truth, ok := truths[strings.ToLower(text)]; ok {
		return truth, nil
	} else if !isDigits(text) || len(text) > 1 && text[0] == '0' {
		return "", errors.New("is not a plain decimal number; write 5 for the bits 101")
	}
	return text, nil
}
