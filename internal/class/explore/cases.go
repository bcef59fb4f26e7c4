package explore

import (
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// VisitElementResults passes each result of element to visit, with the pairs in which it occurs, and decides
// nothing. context must be that of a task of FindClasses.
func VisitElementResults(context task.Context, element task.Element, visit func(value string, err error, condition guard.Guard)) {
	for result, condition := range context.(*explorer).getElement(element).VisitCases {
		visit(result.value, result.err, condition)
	}
}
