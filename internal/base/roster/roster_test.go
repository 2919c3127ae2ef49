package roster

import (
	"slices"
	"testing"
)

func TestItListsThoseWhoHaveNotLeft(t *testing.T) {
	var r Roster[int]
	for i := range 100 {
		place := r.Join(&i, uint64(i%7))
		if i%25 != 0 {
			r.Leave(place)
		}
	}
	var listed []int
	for member := range r.All() {
		listed = append(listed, *member)
	}
	slices.Sort(listed)
	if !slices.Equal(listed, []int{0, 25, 50, 75}) {
		t.Errorf("it lists %v", listed)
	}
}
