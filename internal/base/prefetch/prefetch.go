// Package prefetch asks the processor to fetch memory before it is needed.
//
// A session waits so long between its statements that its state leaves the processor's caches. A statement then finds the parts
// of that state by following pointers, so it waits for one cache miss after another, about forty in all. Asked for together, those
// misses overlap. See journal/statement-path.md.
//
// A prefetch is only a hint. It reads no value and never faults, so an address that is out of date is harmless.
package prefetch

import (
	"reflect"
)

// List is the objects that are used together. It does not keep them alive. The zero List is empty.
type List struct {
	count int
	spans [15]span
}

type span struct{ start, bytes uintptr }

// Add adds the objects that some pointers point to. It leaves out any other value, and whatever the list has no room for.
func (l *List) Add(pointers ...any) {
	for _, pointer := range pointers {
		if v := reflect.ValueOf(pointer); v.Kind() == reflect.Pointer && !v.IsNil() && l.count < len(l.spans) {
			l.spans[l.count] = span{v.Pointer(), v.Type().Elem().Size()}
			l.count++
		}
	}
}

// Fetch starts to fetch every object of the list, and returns without waiting for them.
func (l *List) Fetch() {
	for _, s := range l.spans[:l.count] {
		lines(s.start, s.start+s.bytes)
	}
}

// Object does the same for one.
func Object[T any](p *T) {
	if p != nil {
		start := reflect.ValueOf(p).Pointer()
		lines(start, start+reflect.TypeFor[T]().Size())
	}
}

// Stack does the same for the frames around the caller's, most of which its next calls will use.
func Stack() { stack() }
