//go:build slow

package test

import (
	"crypto/rand"
	"strings"
	"testing"
)

func TestSlowTheSecretIsChangedUnderLoad(t *testing.T) {
	c, old, fresh := newCluster(t), rand.Text(), rand.Text()
	expectRefused := func(name, secret, also string) {
		c.rig.UseSecrets(secret, also)
		_, err := c.rig.StartNode(t.Context(), name, c.etcd.Join(name)...)
		if err == nil || !strings.Contains(readFile(t, c.rig.Path(name+".log")), "different cluster secret") {
			t.Errorf("the %s node was not refused: %v", name, err)
		}
	}
	c.rig.UseSecrets(old, "")
	c.start(names...)
	c.underLoad(func(c *cluster) {
		expectRefused("early", fresh, old)
		for _, step := range [][2]string{{old, fresh}, {fresh, old}, {fresh, ""}} {
			c.rig.UseSecrets(step[0], step[1])
			c.suffer("rolling restart")
		}
		expectRefused("late", old, fresh)
	})
}
