package finding

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/persistence"
	"lakemoor.example/crashcut/internal/report"
	"lakemoor.example/crashcut/internal/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// Build returns the finding, without FailedStates, for a witness that ends in failure.
// causes must not be empty; causes[0] gives the ID and the title. The fix covers all causes.
func Build(g *persistence.Graph, failure task.Failure, witness persistence.Set, causes []Cause) report.Finding {
	primary := resolveCause(g, failure.Layer, causes[0])
	crash := g.EncodeCrash(witness)
	result := report.Finding{
		ID:             GetID(g, failure, causes[0]),
		Layer:          string(failure.Layer),
		Title:          formatTitle(failure.Damage, primary),
		CrashedServers: ListCrashedServers(g.Trace, crash),
		Damage:         failure.Damage,
		Message:        failure.Message,
		Expected:       failure.Expected,
		Recovered:      failure.Recovered,
		Crash:          &crash,
	}
	// A failure that names no file, such as a checker's, is reported for the file of the lost operation.
	if file := cmp.Or(failure.File, primary.getDamagedPath()); file != "" {
		result.Files = []string{file}
	}
	var orderings []ordering
	for _, cause := range causes {
		o := resolveCause(g, failure.Layer, cause)
		entry := report.Ordering{Kind: o.kind, First: o.first.Operation, Second: o.second.Operation}
		if !slices.Contains(result.Orderings, entry) {
			result.Orderings, orderings = append(result.Orderings, entry), append(orderings, o)
		}
	}
	if result.Fix = formatFixes(orderings); isSiteAtFault(failure, causes[0]) {
		AttributeToSite(&result, failure)
	}
	return result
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
