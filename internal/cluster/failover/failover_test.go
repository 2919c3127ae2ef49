package failover

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// script drives an Attempt from text, one event on each line:
//
//	directory NODE, yielded NODE              the directory names an owner, or one has let go
//	claim|newest NODE EPOCH [released|UNFINISHED]
//	health HEALTH [expelled] [too-old] [no-etcd] [long] [BYSTANDERS]
//	yes|no|no-answer                          the reply to the last question
//	wait DURATION                             time passes, in a back-off or otherwise
//
// This node is called self. The output shows the step that follows each event.
type script struct {
	Attempt
	now  clock.Instant
	step Step
}

func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			retakes := 0
			d.MaybeScanArgs(t, "retakes", &retakes)
			s := script{Attempt: Attempt{
				Self: urlOf("self"), InCluster: d.Cmd == "cluster", FollowsSystem: d.HasArg("tenant"), ClockDisputed: d.HasArg("wrong-clock"),
				Retakes: func(string) int { return retakes },
			}}
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				s.apply(t, strings.Fields(line))
				s.step = s.Next(s.now)
				fmt.Fprintf(&out, "%-28s %v", strings.TrimSpace(line), s.step)
				if s.step == BackOff {
					fmt.Fprint(&out, " for ", s.Pause())
				}
				fmt.Fprintln(&out)
			}
			return out.String()
		})
	})
}

func peerOf(name string) rpc.ID { return rpc.ID(name + "@" + name + ":7306") }
func urlOf(name string) string  { return "http://" + name + "/claims/" + string(peerOf(name)) }

var (
	answers = map[string]Answer{"yes": Yes, "no": No, "no-answer": NoAnswer}
	healths = map[string]rpc.Health{"alive": rpc.Alive, "silent": rpc.Silent, "refusing": rpc.Refusing, "gone": rpc.Gone}
)

func (s *script) apply(t *testing.T, words []string) {
	in, last := s.Incumbent, words[len(words)-1]
	switch verb := words[0]; verb {
	case "directory", "yielded":
		s.SeePeer(peerOf(words[1]))
		s.Incumbent.Yielded = verb == "yielded"
	case "claim", "newest":
		epoch, _ := strconv.Atoi(words[2])
		claim := Claim{Epoch: base.Epoch(epoch), Owner: urlOf(words[1]), Released: last == "released"}
		if len(words) > 3 {
			claim.Unfinished, _ = strconv.Atoi(last)
		}
		if verb == "newest" {
			s.SeeNewestClaim(claim)
		} else {
			s.SeeClaim(claim)
		}
	case "health":
		line := strings.Join(words, " ")
		in.Standing = Standing{Health: healths[words[1]], Expelled: strings.Contains(line, "expelled"), TooOld: strings.Contains(line, "too-old")}
		in.Standing.NoEtcd = strings.Contains(line, "no-etcd")
		if strings.Contains(line, "long") {
			in.Standing.DownFor = witnessPatience
		}
		in.Standing.Bystanders, _ = strconv.Atoi(last)
	case "wait":
		d, _ := time.ParseDuration(last)
		s.now = s.now.Add(d)
		in.BackedOff = in.BackedOff || s.step == BackOff
	default:
		questions := map[Step]*Answer{
			AskHolds: &in.Holds, PollWitnesses: &in.Witnessed, AskServes: &in.Serves, ConfirmSystem: &in.OwnSystem, AskServesSystem: &in.ServesSystem,
			AskStore: &in.Deserted,
		}
		if questions[s.step] == nil || answers[verb] == Unasked {
			t.Fatalf("%q does not follow %q", verb, s.step)
		}
		*questions[s.step] = answers[verb]
	}
}

func TestNeitherHalfOfAnEvenSplitHasAMajority(t *testing.T) {
	for asked, needed := range []int{1, 1, 2, 2, 3, 3} { // with nobody to ask, no number is enough
		if Majority(needed-1, asked) || !Majority(needed, asked) {
			t.Errorf("of %d witnesses it should take %d", asked, needed)
		}
	}
}

func TestARestartedNodeDoesNotBackOffFromItsOwnClaims(t *testing.T) {
	for _, c := range []struct {
		owner     string
		restarted bool
		want      Step
	}{
		{"http://here/claims/old", true, Take},
		{"http://here/claims/old", false, BackOff}, // two machines may have one address
		{"http://there/claims/old", true, BackOff},
	} {
		a := Attempt{Self: "http://here/claims/new", Restarted: c.restarted, Retakes: func(string) int { return 0 }}
		a.SeeNewestClaim(Claim{Epoch: 11, Owner: c.owner, Unfinished: 10})
		a.Incumbent.Serves = No
		if got := a.Next(0); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestOrphans(t *testing.T) {
	for orphan, want := range map[Orphan]Care{
		{Health: rpc.Silent, Member: true}:                                  Open,
		{Health: rpc.CutOff, Member: true, SuccessorFit: true}:              Rescue,
		{Health: rpc.Alive, CutOff: true, Member: true, SuccessorFit: true}: Rescue,
		{Health: rpc.CutOff, Member: true}:                                  Leave, // the whole store may be out
		{Health: rpc.Alive, SuccessorFit: true}:                             Audit,
	} {
		if got := orphan.Care(); got != want {
			t.Errorf("%+v: got %v, want %v", orphan, got, want)
		}
	}
}
