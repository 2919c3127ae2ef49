package value

import (
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/value/field"
)

func TestKeptValuesOutliveTheirSource(t *testing.T) {
	var arena Arena
	var kept, clones []Value
	sizes := []int{0, 1, minChunkBytes, 7, maxChunkBytes + 1, maxChunkBytes, 3}
	for i, size := range sizes {
		packet := slices.Repeat([]byte{byte('a' + i)}, size)
		kept = append(kept, arena.Keep(Bytes(packet)))
		clones = append(clones, kept[i].Clone())
		clear(packet)
	}
	check := func(values []Value) {
		for i, v := range values {
			if v.Text() != strings.Repeat(string(rune('a'+i)), sizes[i]) {
				t.Errorf("the value of %d bytes has changed", sizes[i])
			}
		}
	}
	check(kept)
	check(clones)
}

func TestAppendingPastAReservationSparesTheNextValue(t *testing.T) {
	var arena Arena
	room := arena.Reserve(2)
	next := arena.Keep(Text("next"))
	if long := Bytes(append(room, "too long"...)); long.Text() != "too long" || next.Text() != "next" {
		t.Errorf("got %q and %q", long.Text(), next.Text())
	}
}

func TestOnlyStringsThatMayLieInAPageAreCopied(t *testing.T) {
	var arena Arena
	page, own := []byte("in a page"), make([]byte, field.MaxInlineBytes+1)
	kept := arena.AppendUnpinned(nil, Bytes(page), Int(7), Bytes(own))
	clear(page)
	if kept[0].Text() != "in a page" || kept[1].Int() != 7 || &kept[2].Bytes()[0] != &own[0] {
		t.Errorf("got %.20v", kept)
	}
}
