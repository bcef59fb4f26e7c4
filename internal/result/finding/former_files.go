package finding

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// selectFormerFiles is SelectFiles in engine version 4.
func selectFormerFiles(g *persistence.Graph, examples []Example, failures []task.Failure, dependencies []persistence.Node) []string {
	var files, uncertain []string
	for _, failure := range failures {
		if IsFileCertain(failure) {
			files = append(files, failure.File)
		} else {
			uncertain = append(uncertain, failure.File)
		}
	}
	if len(uncertain) == 0 {
		return sortDistinct(files)
	}
	renames, events := listRenames(g.Trace), groupEventsBySites(g, dependencies)
	isChanged := map[string]bool{}
	var replacements []string
	for _, example := range examples {
		missing := example.Cause.First
		if example.Cause.Second != NoNode && (example.Cause.Kind == report.Atomicity || missing == NoNode) {
			missing = example.Cause.Second
		}
		for _, node := range []persistence.Node{example.Cause.First, example.Cause.Second} {
			if node == NoNode || !g.IsPersist(node) {
				continue
			}
			_, moves := renames.listNames(g.Trace, g.GetEvent(node))
			moveCount := len(slices.DeleteFunc(moves, func(event int32) bool {
				return example.Witness == nil || !example.Witness.Contains(g.GetEventNode(event))
			}))
			for _, event := range append([]int32{g.GetEvent(node)}, events[GetSites(g, task.Application, node)]...) {
				names, _ := renames.listNames(g.Trace, event)
				for _, name := range names {
					// The check of a traced program sees each disk as a directory.
					isChanged[name], isChanged["/"+g.Trace.Processes[g.Trace.Events[event].Process]+name] = true, true
				}
				if node == missing && example.Witness != nil {
					replacements = append(replacements, names[min(moveCount, len(names)-1)])
				}
			}
		}
	}
	for _, file := range uncertain {
		if hasPathOrAncestor(isChanged, file) || len(isChanged) == 0 {
			files = append(files, file)
		} else {
			files, replacements = append(files, replacements...), nil
		}
	}
	return sortDistinct(files)
}
