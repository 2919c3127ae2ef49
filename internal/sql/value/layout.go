package value

import (
	"fmt"
	"unsafe"
)

// Value is one SQL value. The zero Value is NULL. Pass it by value, and compare it with Compare or Identical.
//
// It is two words, and this file alone knows what is in them. Its tag is its Form and six bits of detail,
// which are the scale of a decimal or the rank of a partial date:
//
//	             pointer          word
//	NULL         nil              0
//	a number     &marks[tag]      all 64 bits of the number
//	bytes        the first byte   tag<<48 | length
//	an object    the object       tag<<48
//
// The pointer is always nil or valid, so the collector needs no help.
type Value struct {
	_       [0]func() // == would compare addresses
	pointer unsafe.Pointer
	word    uint64
}

type tag uint

const (
	detailBits = 6
	tagShift   = 48
)

func tagOf(f Form, detail int) tag { return tag(f)<<detailBits | tag(detail) }

// marks has an address for each tag. Its contents are never used.
var marks [int(forms) << detailBits]byte

// offsetInMarks is beyond marks unless v is a number.
func (v Value) offsetInMarks() uintptr { return uintptr(v.pointer) - uintptr(unsafe.Pointer(&marks)) }

func (v Value) tag() tag {
	if offset := v.offsetInMarks(); offset < uintptr(len(marks)) {
		return tag(offset)
	}
	return tag(v.word >> tagShift)
}

func (v Value) detail() int { return int(v.tag() & (1<<detailBits - 1)) }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.pointer == nil }

// Form says how v is held.
func (v Value) Form() Form { return Form(v.tag() >> detailBits) }

// signedTags says of each tag whether its values are in the order of their words, taken as signed.
var signedTags = func() (signed [len(marks)]bool) {
	for t := range tag(len(marks)) {
		form := Form(t >> detailBits)
		signed[t] = (form == FormInt || form == FormDecimal || form == FormDatetime || form == FormDuration) && t != wideTag
	}
	return signed
}()

// Words returns two numbers that compare as a and b do, if those are signed integers, decimals of one scale, dates or times.
// It is small enough to be inlined, so a loop tries it before Compare.
func Words(a, b Value) (x, y int64, ok bool) {
	offset := a.offsetInMarks()
	return int64(a.word), int64(b.word), a.pointer == b.pointer && offset < uintptr(len(marks)) && signedTags[offset]
}

func number(t tag, word uint64) Value { return Value{pointer: unsafe.Pointer(&marks[t]), word: word} }

func object[T any](t tag, p *T) Value {
	return Value{pointer: unsafe.Pointer(p), word: uint64(t) << tagShift}
}

// objectIn returns the argument of object. Each tag goes with one T.
func objectIn[T any](v Value, t tag) *T {
	v.mustBe(t)
	return (*T)(v.pointer)
}

const bytesTag = tag(FormBytes) << detailBits

// Text returns a value that borrows the bytes of a string.
func Text(s string) Value {
	if s == "" { // whose pointer may be nil
		return number(bytesTag, 0)
	}
	return Value{pointer: unsafe.Pointer(unsafe.StringData(s)), word: uint64(bytesTag)<<tagShift | uint64(len(s))}
}

// Bytes returns a value that borrows b. An empty b gives the empty string, and not NULL.
func Bytes(b []byte) Value { return Text(unsafe.String(unsafe.SliceData(b), len(b))) }

// Bytes returns the bytes of a value of FormBytes. They are borrowed, and must not be modified.
func (v Value) Bytes() []byte {
	v.mustBe(bytesTag)
	return unsafe.Slice((*byte)(v.pointer), v.word&(1<<tagShift-1))
}

// Text is Bytes as a string, which is borrowed too.
func (v Value) Text() string { return unsafe.String((*byte)(v.pointer), len(v.Bytes())) }

// mustBe guards every use of the pointer, in all builds.
func (v Value) mustBe(t tag) {
	if v.tag() != t {
		panic(wrongForm{v.tag(), t})
	}
}

// wrongForm is formatted only after the panic, so that accessors are small enough to be inlined.
type wrongForm struct{ got, want tag }

func (w wrongForm) Error() string {
	return fmt.Sprintf("value: a value of form %s was taken for one of form %s", Form(w.got>>detailBits), Form(w.want>>detailBits))
}
