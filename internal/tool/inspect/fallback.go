package inspect

import "github.com/varvedb/varve/internal/tenant/system"

func (p printer) fallbackSlot(object []byte) error {
	tenure, err := system.SlotFormat.Open(object)
	if err == nil {
		p.line("slot of the system database's fallback lease, won in tenure %q", tenure)
	}
	return err
}
