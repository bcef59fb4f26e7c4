package finding

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// Example is a failing crash with its cause.
type Example struct {
	Witness persistence.Set
	Cause   Cause
	// Missing has further micro-operations whose absence from Witness makes it fail.
	Missing []persistence.Node
}

// Build is BuildFromExamples for causes that all have one witness.
func Build(g *persistence.Graph, failure task.Failure, witness persistence.Set, causes []Cause) report.Finding {
	var examples []Example
	for _, cause := range causes {
		example := Example{Witness: witness, Cause: cause}
		example.Cause = RefineCause(g, failure, example)
		examples = append(examples, example)
	}
	result := BuildFromExamples(g, failure, examples)
	AssignIDs(g, failure, causes[0], &result)
	return result
}

// BuildFromExamples returns a finding without FailedStates. examples[0] ends in failure, and gives the ID,
// the title and the witness. The fix covers all examples.
func BuildFromExamples(g *persistence.Graph, failure task.Failure, examples []Example) report.Finding {
	witness := examples[0].Witness
	primary := resolveCause(g, failure.Layer, examples[0].Cause)
	crash := g.EncodeCrash(witness)
	result := report.Finding{
		Layer:          string(failure.Layer),
		Title:          formatTitle(failure.Damage, primary) + formatSubject(g, primary),
		CrashedServers: ListCrashedServers(g.Trace, crash),
		Damage:         failure.Damage,
		Message:        failure.Message,
		Expected:       failure.Expected,
		Recovered:      failure.Recovered,
		Crash:          &crash,
		Assumptions:    []string{assumption.None},
	}
	AssignIDs(g, failure, examples[0].Cause, &result)
	result.Files = SelectFiles(g, examples, []task.Failure{failure}, nil)
	// A failure of a lower layer that names no file is reported for the file of the lost operation.
	if file := primary.getDamagedPath(); len(result.Files) == 0 && file != "" {
		result.Files = []string{file}
	}
	result.Comparison = newComparison(g, failure, examples[0])
	var orderings []ordering
	for index, example := range examples {
		o := resolveCause(g, failure.Layer, example.Cause)
		o.runsRestart = runsRestart(g.Trace, failure.Layer)
		entry := report.Ordering{Kind: o.kind, First: o.first.Operation, Second: o.second.Operation}
		if index > 0 && !showsCause(g, witness, example) {
			entry.Crash = new(g.EncodeCrash(example.Witness))
			entry.CrashedServers = ListCrashedServers(g.Trace, *entry.Crash)
		}
		isSame := func(other report.Ordering) bool {
			return other.Kind == entry.Kind && other.First == entry.First && other.Second == entry.Second
		}
		if !slices.ContainsFunc(result.Orderings, isSame) {
			result.Orderings, orderings = append(result.Orderings, entry), append(orderings, o)
		}
	}
	if result.Fix = formatFixes(orderings); isSiteAtFault(failure, examples[0].Cause) {
		AttributeToSite(&result, failure)
	} else {
		attributeToWrongChange(g, failure, examples[0], &result)
	}
	if fault := findFault(g.Trace, failure.Layer); fault != nil {
		fault.replaceCause(&result)
	}
	return result
}

// showsCause reports whether both nodes of the example's cause have the same status in crash as in its witness.
func showsCause(g *persistence.Graph, crash persistence.Set, example Example) bool {
	return !slices.ContainsFunc([]persistence.Node{example.Cause.First, example.Cause.Second}, func(node persistence.Node) bool {
		return node != NoNode &&
			(crash.Contains(node) != example.Witness.Contains(node) || isLost(g, crash, node) != isLost(g, example.Witness, node))
	})
}

// IsProcessKill reports whether crash loses nothing that it executed.
func IsProcessKill(g *persistence.Graph, crash persistence.Set) bool {
	return len(listLostNodes(g, crash)) == 0
}

// getDamagedPath returns the latest known path of the first side that is a disk call.
func (o ordering) getDamagedPath() string {
	if o.first.Server != "" && o.second.Server == o.first.Server && o.second.Path == o.first.Path && o.second.getNewPath() != "" {
		return o.second.getNewPath()
	}
	for _, s := range []side{o.first, o.second} {
		if s.Server != "" {
			return cmp.Or(s.getNewPath(), s.Path)
		}
	}
	return ""
}

// ListCrashedServers returns the servers that lose an operation in crash, in the trace's order.
func ListCrashedServers(t *trace.Trace, crash report.Crash) []string {
	var names []string
	for index, server := range t.Servers {
		isOnServer := func(lost report.LostRange) bool { return int(t.Events[lost.Event].Process) == index }
		if slices.ContainsFunc(crash.Lost, isOnServer) {
			names = append(names, server.Name)
		}
	}
	return names
}

// CompareFailures orders failures by layer, lowest first, and then by damage, file and message.
// A state is attributed to its first failure in this order.
func CompareFailures(a, b task.Failure) int {
	return cmp.Or(
		cmp.Compare(a.Layer.GetIndex(), b.Layer.GetIndex()),
		cmp.Compare(a.Damage, b.Damage),
		cmp.Compare(a.File, b.File),
		cmp.Compare(a.Message, b.Message),
	)
}
