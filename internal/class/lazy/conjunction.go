package lazy

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/backoff"
	"lakemoor.example/crashcut/sdk/task"
)

// stack is an immutable stack of conditions. nil is the empty one.
type stack struct {
	parent    *stack
	condition condition
	// depth is the length of the stack.
	depth int
	// suffixes memoizes conjoinFrom.
	suffixes []suffix
}

// suffix is the conjunction of the conditions of a stack from the index start on.
type suffix struct {
	start     int
	condition condition
	// growthCount is the number of its last conditions that have not made it smaller.
	growthCount int32
}

func (l *stack) getDepth() int {
	if l == nil {
		return 0
	}
	return l.depth
}

func (l *stack) addCondition(added condition) *stack {
	return &stack{parent: l, condition: added, depth: l.getDepth() + 1}
}

func (l *stack) getPrefix(depth int) *stack {
	for l.getDepth() > depth {
		l = l.parent
	}
	return l
}

func findCommonPrefix(a, b *stack) *stack {
	a, b = a.getPrefix(b.getDepth()), b.getPrefix(a.getDepth())
	for a != b {
		a, b = a.parent, b.parent
	}
	return a
}

// conjoinFrom returns the conjunction of the conditions from the index start on.
func (l *stack) conjoinFrom(symbolic task.Symbolic, start int) condition {
	return l.getSuffix(symbolic, start).condition
}

func (l *stack) getSuffix(symbolic task.Symbolic, start int) suffix {
	if l.getDepth() <= start {
		return suffix{start: start, condition: always}
	}
	if l.depth == start+1 {
		return suffix{start: start, condition: l.condition}
	}
	for _, known := range slices.Backward(l.suffixes) {
		if known.start == start {
			return known
		}
	}
	earlier := l.parent.getSuffix(symbolic, start)
	result := suffix{start, symbolic.And(earlier.condition, l.condition), earlier.growthCount + 1}
	// Intersect takes time linear in the size of earlier, and has an effect only after a sync. So its intervals double until it has one.
	if !backoff.ShouldSkipCall(int(result.growthCount), 4) {
		if reduced := symbolic.Intersect(earlier.condition, l.condition); reduced != result.condition {
			result.condition, result.growthCount = reduced, 0
		}
	}
	l.suffixes = append(l.suffixes, result)
	return result
}

// conjunction is a mutable stack of conditions.
type conjunction struct {
	*stack
	conditions []condition
}

func (c *conjunction) pushCondition(added condition) {
	c.stack, c.conditions = c.addCondition(added), append(c.conditions, added)
}

func (c *conjunction) truncateStack(depth int) {
	c.stack, c.conditions = c.getPrefix(depth), c.conditions[:depth]
}

// stackGroup is the stacks from start to end of a sequence. prefix is what they share with all later ones.
type stackGroup struct {
	start, end int
	prefix     *stack
}

// groupStacks divides stacks into groups with ever longer prefixes, such as the flows that leave a loop in each iteration.
func groupStacks(stacks []*stack) (groups []stackGroup) {
	for index, current := range slices.Backward(stacks) {
		if count := len(groups); count > 0 {
			if current = findCommonPrefix(current, groups[count-1].prefix); current == groups[count-1].prefix {
				groups[count-1].start = index
				continue
			}
		}
		groups = append(groups, stackGroup{index, index + 1, current})
	}
	slices.Reverse(groups)
	return groups
}

// uniteStacks returns the union of the conjunctions of stacks from the index start on. They share the conditions before it.
func (e *evaluator) uniteStacks(stacks []*stack, start int) condition {
	uniteGroup := func(stacks []*stack, start int) condition {
		conjunctions := make([]condition, len(stacks))
		for index, current := range stacks {
			conjunctions[index] = current.conjoinFrom(e, start)
		}
		return e.Unite(conjunctions...)
	}
	groups := groupStacks(stacks)
	if len(groups) < minimumExitCount {
		return uniteGroup(stacks, start)
	}
	// Horner's scheme has each condition once.
	union := never
	for index, group := range slices.Backward(groups) {
		depth := start
		if index > 0 {
			depth = groups[index-1].prefix.getDepth()
		}
		union = e.And(group.prefix.conjoinFrom(e, depth), e.Or(uniteGroup(stacks[group.start:group.end], group.prefix.getDepth()), union))
	}
	return union
}
