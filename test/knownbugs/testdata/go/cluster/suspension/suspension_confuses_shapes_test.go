package suspension

import (
	"strings"
	"testing"
)

// A suspect's shape is sent to other nodes, logged by each, and shown on the status page.
func TestKnownBugShapesHoldNoValuesOrComments(t *testing.T) {
	for _, text := range []string{
		"/* the user's card */ UPDATE account SET card = 'secret' WHERE id = 1",
		"-- don't retry\nUPDATE account SET card = 'secret' WHERE id = 1",
		"UPDATE `o'brien` SET card = 'secret' WHERE id = 1",
		"/* token=secret */ SELECT 1",
	} {
		if shape := shapeOf(text); strings.Contains(shape, "secret") {
			t.Errorf("the shape of %q is %q", text, shape)
		}
	}
}

// Otherwise a retry looks like a new statement, and it is the whole account that is suspended.
func TestKnownBugCommentsDoNotChangeAShape(t *testing.T) {
	if a, b := shapeOf("SELECT * FROM t /* request_id:ab12 */"), shapeOf("SELECT * FROM t /* request_id:cd34 */"); a != b {
		t.Errorf("one statement has the shapes %q and %q", a, b)
	}
}

// Otherwise to suspend one statement refuses harmless ones, and a harmless one makes a fatal one look usual.
func TestKnownBugLongStatementsHaveShapesOfTheirOwn(t *testing.T) {
	columns := "SELECT " + strings.Repeat("photo.some_column, ", 15) + "photo.id FROM photo "
	if shapeOf(columns+"WHERE id = 1") == shapeOf(columns+"CROSS JOIN photo other ORDER BY RAND()") {
		t.Error("a lookup by key and a cross join have the same shape")
	}
}
