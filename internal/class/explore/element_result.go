package explore

import (
	"cmp"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// elementResult is all results of one element.
type elementResult struct {
	// variable is nil until a caller needs the guards of an element that follows a template.
	variable *textVariable
	// template is nil unless the element is one or follows one. nodes and values are then the element's versions of those of
	// the template, once that is indexed.
	template *sectorTemplate
	nodes    []persistence.Node
	values   []string
}

func (r *elementResult) getVariable(table *guard.Table) *textVariable {
	if r.variable == nil {
		r.variable = r.instantiateGuards(table, r.template.guards)
	}
	return r.variable
}

func (r *elementResult) instantiateGuards(table *guard.Table, templates []*guard.Template) *textVariable {
	results, guards := make([]queryResult[string], len(r.values)), make([]guard.Guard, len(r.values))
	for index, value := range r.values {
		results[index].value, guards[index] = value, table.Instantiate(templates[index], r.nodes)
	}
	return branch.NewVariable(results, guards).MakeOpaque()
}

// buildMinimalVariable is getVariable with minimized guards.
func (r *elementResult) buildMinimalVariable(table *guard.Table) *textVariable {
	t := r.template
	if t == nil || t.file == nil {
		return minimizeGuards(table, r.variable)
	}
	if t.minimalGuards == nil {
		for _, condition := range minimizeGuards(table, t.result.variable).VisitCases {
			t.minimalGuards = append(t.minimalGuards, cmp.Or(table.NewTemplate(condition, t.history.Nodes), t.guards[len(t.minimalGuards)]))
		}
	}
	return r.instantiateGuards(table, t.minimalGuards)
}

// minimizeGuards returns an equivalent of variable. A sector that was appended to k times has k results from k^2 runs, whose unions
// are large unless minimized. Those of a sector that was truncated k times stay large, and each attempt takes k^2 steps.
func minimizeGuards(table *guard.Table, variable *textVariable) *textVariable {
	const attemptLimit = 4
	var results []queryResult[string]
	var guards []guard.Guard
	for result, condition := range variable.VisitCases {
		results, guards = append(results, result), append(guards, condition)
	}
	// On a contract graph, two results have large guards only through the size of a file that many ranks extend, which has no smaller form.
	if len(guards) == 2 && table.GetGraph().Trace.HasMarkerServers {
		return branch.NewVariable(results, guards)
	}
	for index, largeCount := 0, 0; index < len(guards) && largeCount < attemptLimit; index++ {
		if results[index].err == nil {
			if guards[index] = table.Minimize(guards[index]); table.IsLarge(guards[index]) {
				largeCount++
			}
		}
	}
	return branch.NewVariable(results, guards)
}
