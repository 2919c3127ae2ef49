//go:build conformance

package conformance

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"sigs.k8s.io/yaml"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

type manifests struct {
	account          core.ServiceAccount
	clients, members core.Service
	budget           policy.PodDisruptionBudget
	set              apps.StatefulSet
	container        core.Container
}

// readManifests refuses any field that Kubernetes does not know.
func readManifests(t *testing.T) (m manifests) {
	text, err := os.ReadFile("../../deploy/kubernetes.yaml")
	must(t, err)
	objects := []any{&m.account, &m.clients, &m.members, &m.budget, &m.set}
	for i, document := range strings.Split(string(text), "\n---\n") {
		must(t, yaml.UnmarshalStrict([]byte(document), objects[i]))
	}
	m.container = m.set.Spec.Template.Spec.Containers[0]
	return m
}

func (m manifests) port(name string) int32 {
	return m.container.Ports[slices.IndexFunc(m.container.Ports, func(p core.ContainerPort) bool { return p.Name == name })].ContainerPort
}

// environment returns the variables of the pod with the given number, as the kubelet would set them.
func (m manifests) environment(i int) map[string]string {
	env, fields := map[string]string{}, map[string]string{
		"status.podIP": fmt.Sprint("127.0.1.", i+1), "metadata.name": fmt.Sprint("varve-", i),
		"metadata.labels['" + core.LabelTopologyZone + "']": fmt.Sprint("zone-", i),
	}
	for _, v := range m.container.Env {
		env[v.Name] = regexp.MustCompile(`\$\(\w+\)`).ReplaceAllStringFunc(v.Value, func(name string) string { return env[strings.Trim(name, "$()")] })
		if v.ValueFrom != nil {
			env[v.Name] = fields[v.ValueFrom.FieldRef.FieldPath]
		}
	}
	return env
}

func TestKubernetesObjectsAgree(t *testing.T) {
	m := readManifests(t)
	template, env, claim := m.set.Spec.Template, m.environment(0), m.set.Spec.VolumeClaimTemplates[0]
	selectors := []map[string]string{m.clients.Spec.Selector, m.members.Spec.Selector, m.budget.Spec.Selector.MatchLabels, m.set.Spec.Selector.MatchLabels}
	for _, spread := range template.Spec.TopologySpreadConstraints {
		selectors = append(selectors, spread.LabelSelector.MatchLabels)
	}
	size := func(name string) int64 {
		bytes, err := humanize.ParseBytes(env[name])
		must(t, err)
		return int64(bytes)
	}
	drain, err := time.ParseDuration(env["VARVE_DRAIN_ON_STOP"])
	must(t, err)
	for what, holds := range map[string]bool{
		"every selector is the pods' labels": !slices.ContainsFunc(selectors, func(s map[string]string) bool { return !maps.Equal(s, template.Labels) }),
		"the names of other objects exist":   m.set.Spec.ServiceName == m.members.Name && template.Spec.ServiceAccountName == m.account.Name,
		"clients reach the node's port":      env["VARVE_LISTEN"] == fmt.Sprint(":", m.port(m.clients.Spec.Ports[0].TargetPort.StrVal)),
		"it may drain, and then stop":        drain > 0 && drain+90*time.Second <= time.Duration(*template.Spec.TerminationGracePeriodSeconds)*time.Second,
		"memory is a tenth under the limit":  size("VARVE_MEMORY") <= m.container.Resources.Limits.Memory().Value()*9/10,
		"the cache is on the volume":         m.container.VolumeMounts[0].Name == claim.Name && m.container.VolumeMounts[0].MountPath == env["VARVE_CACHE_DIR"],
		"the volume has room":                size("VARVE_CACHE_SIZE")+size("VARVE_SPILL_SIZE") <= claim.Spec.Resources.Requests.Storage().Value()*9/10,
	} {
		if !holds {
			t.Errorf("it is not so that %s", what)
		}
	}
}

// pod is a process on an address of its own, for which the test does what a kubelet would.
type pod struct {
	manifests
	t     *testing.T
	env   map[string]string
	serve *exec.Cmd
	log   strings.Builder // to be read once it has ended
}

func (p *pod) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(p.t.Context(), installed(p.t, path.Base(program)), args...)
	for name, value := range p.env {
		cmd.Env = append(cmd.Env, name+"="+value)
	}
	return cmd
}

func (p *pod) start() {
	p.serve = p.command("varve", p.container.Args...)
	p.serve.Stderr = io.MultiWriter(p.t.Output(), &p.log)
	must(p.t, p.serve.Start())
	p.t.Cleanup(func() { p.serve.Wait() })
	for _, probe := range []*core.Probe{p.container.StartupProbe, p.container.LivenessProbe, p.container.ReadinessProbe} {
		await(p.t, func(context.Context) error { return p.get(probe.HTTPGet.Port.StrVal, probe.HTTPGet.Path) })
	}
}

func (p *pod) get(port, path string) error {
	resp, err := http.Get(fmt.Sprint("http://", p.env["POD_IP"], ":", p.port(port), path))
	if err != nil {
		return err
	}
	resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", path, resp.Status)
	}
	return nil
}

func TestKubernetesPodsFormAClusterAndDrainBeforeTheyStop(t *testing.T) {
	port, store := freePort(t), t.TempDir()
	etcd := serve(t, port, "varve", "etcd", "--listen", "127.0.0.1:"+port, "--dir", "etcd")
	t.Setenv("VARVE_ROOT_PASSWORD", secretKey)
	pods := make([]*pod, 2)
	for i := range pods {
		p := &pod{manifests: readManifests(t), t: t}
		p.env, pods[i] = p.environment(i), p
		mysql := clustertest.FreeAddress(t) // the pods share one network
		maps.Copy(p.env, map[string]string{"VARVE_STORE": "file://" + store, "VARVE_ETCD": etcd, "VARVE_CACHE_DIR": t.TempDir(),
			"VARVE_LISTEN": mysql, "VARVE_SERVER": mysql, "VARVE_ROOT_PASSWORD": secretKey, "VARVE_CLUSTER_SECRET": secretKey + "-of-pods"})
		p.start()
	}
	first, second := pods[0], pods[1]
	root := clustertest.Connect(t, second.env["VARVE_LISTEN"], "")
	awaitExec := func(statement string) {
		await(t, func(ctx context.Context) error {
			_, err := root.ExecContext(ctx, statement)
			return err
		})
	}
	awaitExec("CREATE DATABASE IF NOT EXISTS shop; CREATE TABLE IF NOT EXISTS shop.t (id INT PRIMARY KEY); CALL varve.move('shop', 'varve-0')")
	if out, err := second.command("varve", "status", "--json").CombinedOutput(); !strings.Contains(string(out), "zone-0") {
		t.Errorf("the first pod's zone is not known: %v\n%s", err, out)
	}

	root.SetMaxOpenConns(1) // which stays logged in
	awaitExec("ALTER USER root IDENTIFIED BY 'one that no pod has'")
	must(t, first.serve.Process.Signal(syscall.SIGTERM))
	must(t, first.serve.Wait())
	if before, _, _ := strings.Cut(first.log.String(), `msg="stopping`); !strings.Contains(before, "msg=drained") {
		t.Error("the pod did not drain before it stopped")
	}
	await(t, func(context.Context) error { return second.get("http", "/readyz/shop") })
	awaitExec("REPLACE INTO shop.t VALUES (1)")
}
