package fernleaf

import (
	"io"
	"slices"
	"testing"
)

func TestACommitInDoubtIsWrongIfEveryTryWouldBe(t *testing.T) {
	tooHigh := wrong("the count is too high")
	for _, tries := range [][]error{{tooHigh}, {tooHigh, tooHigh}, {nil}, {nil, tooHigh}, {tooHigh, nil}} {
		var inDoubt doubt
		for _, wrongIfCommitted := range tries {
			new(run).noteDoubt(&inDoubt, io.ErrUnexpectedEOF, wrongIfCommitted)
		}
		if !inDoubt.exists || (inDoubt.wrongIfCommitted == nil) != slices.Contains(tries, nil) {
			t.Errorf("after %v: %+v", tries, inDoubt)
		}
	}
}
