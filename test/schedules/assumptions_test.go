package schedules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// enumerationLimit is the number of states of one graph after which enumerateFailures ends.
const enumerationLimit = 20_000

// enumerateFailures returns the states on which program fails, each with its smallest cut, and whether there are no others.
func enumerateFailures(t *testing.T, table *guard.Table, program task.Program) (crashes []persistence.Set, isComplete bool) {
	g, failing, count := table.GetGraph(), guard.False, 0
	for _, leaf := range testutil.RequireValue(explore.FindClasses(table, program, explore.Options{}))(t).Leaves {
		failing = table.Or(failing, leaf.Guard)
	}
	for state := range g.EnumerateStates() {
		crash := slices.Clone(state)
		if g.CloseDownward(crash); table.Evaluate(failing, crash) {
			crashes = append(crashes, crash)
		}
		if count++; count == enumerationLimit {
			return crashes, false
		}
	}
	return crashes, true
}

// callPart is the changes, the return or the execution of a call, or the start if it has no nodes.
type callPart struct {
	rank, phase, index int
	// sizeNodes are those of the writes that have extended the file beyond a write. That size is a part of its effect.
	nodes, sizeNodes []persistence.Node
}

func (p callPart) isIssuedBefore(other callPart) bool {
	return p.phase < other.phase || p.rank == other.rank && p.index < other.index
}

func listCallParts(g *persistence.Graph) (parts []callPart, values []assumption.Operation) {
	parts, values = []callPart{{rank: -1, phase: -1}}, []assumption.Operation{{Call: "start"}}
	operations, phases := finding.NewOperationIndex(g, task.Application), map[int32]int{}
	for index := range g.Trace.Calls {
		call := &g.Trace.Calls[index]
		if call.Begin == trace.None {
			continue
		}
		var changes, sizeNodes []persistence.Node
		for node := range g.NewPersistSet().GetNodes() {
			if other := finding.GetCall(g, task.Application, node); other == call {
				changes = append(changes, node)
			} else if other != nil && call.Name == "write" && other.FileID == call.FileID && other.Offset > call.Offset && other.Begin < call.End {
				sizeNodes = append(sizeNodes, node)
			}
		}
		for _, nodes := range [][]persistence.Node{changes, {g.GetEventNode(call.Begin)}, {g.GetEventNode(call.End)}} {
			if len(nodes) > 0 {
				parts = append(parts, callPart{int(call.Rank), phases[call.Rank], index, nodes, sizeNodes})
				values = append(values, operations.GetOperation(nodes[0]).GetValues())
			}
		}
		if call.Name == "barrier" {
			phases[call.Rank]++
		}
	}
	return parts, values
}

// keepsRule follows the table of the rules in docs/reports.md.
func keepsRule(rule assumption.Selection, parts []callPart, crash persistence.Set) bool {
	for _, requiredIndex := range rule.Required {
		required := parts[requiredIndex]
		isIncomplete := slices.ContainsFunc(slices.Concat(required.nodes, required.sizeNodes), func(node persistence.Node) bool {
			return !crash.Contains(node)
		})
		for _, index := range rule.Triggers {
			trigger := parts[index]
			isRelated := map[assumption.Relation]bool{
				assumption.IsAtomic:   index == requiredIndex,
				assumption.AtomicWith: trigger.isIssuedBefore(required),
				assumption.Before:     index != requiredIndex && !trigger.isIssuedBefore(required),
			}[rule.Relation]
			if isIncomplete && isRelated && (trigger.nodes == nil || slices.ContainsFunc(slices.Concat(trigger.nodes, trigger.sizeNodes), crash.Contains)) {
				return false
			}
		}
	}
	return true
}

// countUncoveredFailures returns the number of failing states of recorded, and of those that keep all rules in texts.
func countUncoveredFailures(t *testing.T, recorded *trace.Trace, texts []string) (failingCount, uncoveredCount int) {
	g := testutil.RequireValue(persistence.Build(recorded))(t)
	program := testutil.RequireValue(oracle.BuildIndexedProgram(trace.Indexed{Trace: recorded, Order: g.Order}, ""))(t)
	program.Oracle = slices.DeleteFunc(program.Oracle, func(phase task.Phase) bool { return phase.Layer != task.Application })
	crashes, _ := enumerateFailures(t, guard.NewTable(g), program)
	parts, values := listCallParts(g)
	rules := assumption.NewRules(texts...).SelectOperations(values, false)
	for _, crash := range crashes {
		if !slices.ContainsFunc(rules, func(rule assumption.Selection) bool { return !keepsRule(rule, parts, crash) }) {
			uncoveredCount++
		}
	}
	return len(crashes), uncoveredCount
}

// failsOnBareContract enumerates the contract graph of recorded without the guarantees that a latent finding can rely on.
func failsOnBareContract(t *testing.T, recorded trace.Trace) (fails, isDecided bool) {
	declared := stripefs.DeclareGuarantees(recorded.Servers)
	recorded.System.Guarantees = trace.Guarantees{
		AtomicSizes: declared.AtomicSizes, OrdersSector: declared.OrdersSector, OrdersTruncate: declared.OrdersTruncate,
	}
	g := testutil.RequireValue(graph.Build(&recorded, nil))(t)
	phases, _ := oracle.BuildClientPhases(trace.Indexed{Trace: g.Trace, Order: g.Order}, g.OpenFileSystem())
	crashes, isComplete := enumerateFailures(t, g.Table, task.Program{Oracle: phases})
	return len(crashes) > 0, len(crashes) > 0 || isComplete
}

func TestAssumptionsAndLatentFindingsAgreeWithEnumeration(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	provenCount, latentCount := 0, 0
	for seed := range *caseCount {
		random := rand.New(rand.NewPCG(seed, 48))
		generated := generateWorkload(random, 3, 3)
		first := random.IntN(len(generated.facts))
		// A later fact without an earlier one is likely to need an order that only a guarantee gives.
		conditions := []string{fmt.Sprintf("not %s and %s", generated.facts[max(0, first-1)], generated.facts[first])}
		if order := random.Perm(len(generated.facts)); seed%2 == 0 {
			conditions = append(conditions, fmt.Sprintf("%s and not %s", generated.facts[order[0]], generated.facts[order[1]]))
		}
		source := generated.script + fmt.Sprintf("def check(io):\n  if %s: fail('forbidden')\n", strings.Join(conditions, " or "))
		selected := recordScript(t, source, workload.Options{NewSelector: newSelector, ExecutionLimit: 1})
		summary, hasFinding := finding.DecodeContractSummary(selected[0].Execution), hasFailure(t, selected)
		if fails, isDecided := failsOnBareContract(t, *selected[0]); isDecided && (fails && !hasFinding) != (len(summary.LatentFindings) > 0) {
			t.Errorf("seed %d: the latent findings are %+v, but the bare contract fails: %v, and an execution: %v, in\n%s",
				seed, summary.LatentFindings, fails, hasFinding, source)
		}
		latentCount += len(summary.LatentFindings)
		var texts []string
		for _, contribution := range summary.Contributions {
			texts = append(texts, contribution.Assumptions...)
		}
		if !hasFinding || slices.Contains(texts, assumption.None) {
			continue
		}
		placements := recordPlacements(t, random, selected[0])
		for _, recorded := range append(selected, placements[random.IntN(8)], placements[8+random.IntN(8)]) {
			failingCount, uncoveredCount := countUncoveredFailures(t, recorded, texts)
			if provenCount += failingCount; uncoveredCount > 0 {
				t.Errorf("seed %d: %d of %d failing states keep the rules %q in\n%s", seed, uncoveredCount, failingCount, texts, source)
			}
		}
	}
	if t.Logf("the rules exclude %d failing states, and there are %d latent findings", provenCount, latentCount); min(provenCount, latentCount) == 0 {
		t.Error("expected some of each")
	}
}
