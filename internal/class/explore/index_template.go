package explore

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// indexTemplate is the runs of one index of a ForEach, which have read one element with a sector template, and have all passed.
// The runs cover the condition of the ForEach. If another index reads an isomorphic sector, and passes with the same
// sequence of decisions in each run, its runs cover that condition too.
type indexTemplate struct {
	loop    *templateLoop
	element *elementResult
	// decisions[runEnds[i-1]:runEnds[i]] belongs to run i.
	decisions []templateDecision
	runEnds   []int
	// fixedNodes extends those of the sector template by the nodes of the condition and the decisions, once isIndexed.
	isIndexed  bool
	fixedNodes []persistence.Node
}

// templateDecision is a call of EvaluateElement with the result valueIndex, or one of HasExecutedAny if that is negative.
type templateDecision struct {
	valueIndex  int
	events      []int32
	hasExecuted bool
}

// templateLoop is the state of one call of ForEach, and the context of the runs that follow an indexTemplate. Any method but
// EvaluateElement and HasExecutedAny panics, because the embedded interface is nil, and so ends the attempt.
type templateLoop struct {
	task.Context
	explorer *explorer
	// recorded receives the runs of the index that is being explored. hasTemplates means that an earlier one has become a template.
	recorded     indexTemplate
	hasTemplates bool
	// conditionNodes are the nodes of the condition, once hasTemplates.
	conditionNodes []persistence.Node

	// The first call of EvaluateElement selects followed. position indexes its decisions.
	followed *indexTemplate
	element  task.Element
	result   *elementResult
	position int
}

// beginRun discards the decisions of a run that has not been kept, such as a repeated one.
func (t *indexTemplate) beginRun() {
	end := 0
	if len(t.runEnds) > 0 {
		end = t.runEnds[len(t.runEnds)-1]
	}
	t.decisions = t.decisions[:end]
}

func (t *indexTemplate) endRun() { t.runEnds = append(t.runEnds, len(t.decisions)) }

func (t *indexTemplate) recordElement(element *elementResult, value string) {
	if t.element == nil && element.template != nil {
		t.element = element
	}
	if element == t.element {
		t.decisions = append(t.decisions, templateDecision{valueIndex: element.variable.FindValue(queryResult[string]{value: value})})
	}
}

func (t *indexTemplate) recordEvents(events []int32, hasExecuted bool) {
	if t.element != nil {
		t.decisions = append(t.decisions, templateDecision{-1, slices.Clone(events), hasExecuted})
	}
}

// finishIndex makes the recorded runs a template if hasPassed, and prepares for the next index.
func (l *templateLoop) finishIndex(hasPassed bool) {
	t := l.recorded
	if !hasPassed || t.element == nil || len(t.runEnds) > maximumTemplateRunCount {
		l.recorded = indexTemplate{decisions: t.decisions[:0], runEnds: t.runEnds[:0]}
		return
	}
	if x := l.explorer; !l.hasTemplates {
		x.table.VisitLiterals(x.condition, func(node persistence.Node, _ bool) { l.conditionNodes = append(l.conditionNodes, node) })
	}
	t.loop = l
	t.element.template.passedIndex, l.recorded, l.hasTemplates = new(t), indexTemplate{}, true
}

// passesIndex reports whether check passes for index in each run of a template.
func (l *templateLoop) passesIndex(check func(task.Context, int) error, index int) bool {
	l.followed, l.position = nil, 0
	return l.hasTemplates && nil == callProtected(func() error {
		for run := 0; run == 0 || run < len(l.followed.runEnds); run++ {
			if err := check(l, index); err != nil || l.followed == nil || l.position != l.followed.runEnds[run] {
				return errDeviation
			}
		}
		l.explorer.result.RunCount += int64(len(l.followed.runEnds))
		return nil
	})
}

// findTemplate returns the template of this loop for an isomorphic sector, or nil.
func (l *templateLoop) findTemplate(result *elementResult) *indexTemplate {
	x, sector := l.explorer, result.template
	if sector == nil || sector.file == nil || sector.passedIndex == nil || sector.passedIndex.loop != l {
		return nil
	}
	t, graph := sector.passedIndex, x.table.GetGraph()
	if !t.isIndexed {
		t.isIndexed, t.fixedNodes = true, slices.Clone(sector.fixedNodes)
		for _, node := range l.conditionNodes {
			t.fixedNodes = x.appendFixedNode(t.fixedNodes, sector, node)
		}
		for _, decision := range t.decisions {
			for _, event := range decision.events {
				t.fixedNodes = x.appendFixedNode(t.fixedNodes, sector, graph.GetEventNode(event))
			}
		}
	}
	if !graph.IsOrderIsomorphism(t.element.nodes, result.nodes, t.fixedNodes) {
		return nil
	}
	return t
}

// takeDecision returns the next decision of the template, or ends the attempt if there is none.
func (l *templateLoop) takeDecision() *templateDecision {
	if l.followed == nil || l.position == len(l.followed.decisions) {
		panic(abort{errDeviation})
	}
	l.position++
	return &l.followed.decisions[l.position-1]
}

func (l *templateLoop) EvaluateElement(element task.Element) (string, error) {
	if l.position == 0 {
		l.element, l.result = element, l.explorer.getElementResult(element)
		l.followed = l.findTemplate(l.result)
	}
	decision := l.takeDecision()
	if decision.valueIndex < 0 || element.Index != l.element.Index || element.Key != l.element.Key {
		panic(abort{errDeviation})
	}
	return l.result.values[decision.valueIndex], nil
}

func (l *templateLoop) HasExecutedAny(events ...int32) bool {
	decision := l.takeDecision()
	if decision.valueIndex >= 0 || !slices.Equal(events, decision.events) {
		panic(abort{errDeviation})
	}
	return decision.hasExecuted
}
