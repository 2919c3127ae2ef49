package manifest

import (
	"bytes"
	"errors"
	"fmt"
)

// checkFollows verifies that m may be the manifest after previous: nothing in it goes back.
func (m *Manifest) checkFollows(previous *Manifest) error {
	switch {
	case previous.Purged || m.DB != previous.DB || m.Number != previous.Number+1:
		return fmt.Errorf("manifest %d of %v cannot follow manifest %d of %v", m.Number, m.DB, previous.Number, previous.DB)
	case m.Epoch < previous.Epoch:
		return fmt.Errorf("epoch %d follows epoch %d", m.Epoch, previous.Epoch)
	case m.Horizon < previous.Horizon:
		return fmt.Errorf("the horizon goes back from %v to %v", previous.Horizon, m.Horizon)
	case m.Archived.Seq < previous.Archived.Seq || m.Archived.Time < previous.Archived.Time:
		return fmt.Errorf("the archives go back from %v to %v", previous.Archived, m.Archived)
	case m.Checkpoint.Number < previous.Checkpoint.Number || m.Checkpoint.Commit.Seq < previous.Checkpoint.Commit.Seq:
		return fmt.Errorf("checkpoint %d follows checkpoint %d", m.Checkpoint.Number, previous.Checkpoint.Number)
	}
	for _, was := range previous.Epochs {
		e := m.Find(was.Number, was.Stay)
		if e == nil {
			continue
		}
		if e.Floor < was.Floor || e.Window != was.Window || e.Lease != was.Lease || was.Ended && (!e.Ended || e.Last != was.Last) {
			return fmt.Errorf("epoch %+v has become %+v", was, *e)
		}
	}
	return nil
}

// checkEncoding verifies that a successor would read all that a manifest says, and pass it on.
func checkEncoding(data []byte) error {
	read, err := Decode(data)
	if err == nil && !bytes.Equal(read.Encode(), data) {
		return errors.New("a manifest changes in being read and written again")
	}
	return err
}
