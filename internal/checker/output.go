package checker

import (
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// ListMarks returns the nodes of the marks of g, in order.
func ListMarks(g *persistence.Graph) []persistence.Node {
	var marks []persistence.Node
	for index := range g.Trace.Events {
		if g.Trace.Events[index].Op == trace.Mark {
			marks = append(marks, g.GetEventNode(int32(index)))
		}
	}
	return marks
}

// AppendOutput appends what the program had printed at crash. marks is the result of ListMarks.
// A mark prints its data, or else its label as one line.
func AppendOutput(output []byte, g *persistence.Graph, marks []persistence.Node, crash persistence.Set) []byte {
	for _, mark := range marks {
		switch event := &g.Trace.Events[g.GetEvent(mark)]; {
		case !crash.Contains(mark):
		case len(event.Data) > 0:
			output = append(output, event.Data...)
		default:
			output = append(append(output, event.Name...), '\n')
		}
	}
	return output
}
