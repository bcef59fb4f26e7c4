package branch

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

// Path is the conditions of a run's decisions, in order. Its guard is their conjunction.
type Path []guard.Guard

// PathUnions joins, for each key, the paths that are added in depth-first order. It follows the
// decision tree, so a loop that leaves at its first mismatch gives "not all match" instead of one
// conjunction per position. Its zero value is empty.
type PathUnions[K comparable] struct {
	keys Interner[K]
	// branches holds, for each key, the tree nodes from the root to the end of its latest path.
	// Its capacity, and that of its elements, holds the storage of earlier keys and nodes.
	branches [][]treeNode
}

type treeNode struct {
	condition guard.Guard
	runIndex  int
	// isCovered means that a path ends here.
	isCovered bool
	children  []subtree
}

type subtree struct {
	condition guard.Guard
	runIndex  int
	union     conditional
}

// conditional is "then where test holds, and otherwise elsewhere".
type conditional struct{ test, then, otherwise guard.Guard }

func newUnconditional(f guard.Guard) conditional { return conditional{guard.True, f, f} }

func (c conditional) toGuard(table *guard.Table) guard.Guard {
	switch {
	case c.then == c.otherwise:
		return c.then
	case c.otherwise == guard.True:
		return table.Or(c.test.Not(), c.then)
	case c.then == guard.True:
		return table.Or(c.test, c.otherwise)
	}
	return table.Union(table.And(c.test, c.then), table.And(c.test.Not(), c.otherwise))
}

// narrowConditional returns "c where test holds, and fallback elsewhere" as one conditional, if c has fallback as a branch.
func (c conditional) narrowConditional(table *guard.Table, test, fallback guard.Guard) (conditional, bool) {
	switch fallback {
	case c.otherwise:
		return conditional{table.And(test, c.test), c.then, fallback}, true
	case c.then:
		return conditional{table.And(test, c.test.Not()), c.otherwise, fallback}, true
	}
	return c, false
}

// joinChildren returns the union of the paths below n.
func (n *treeNode) joinChildren(table *guard.Table) conditional {
	if n.isCovered {
		return newUnconditional(guard.True)
	}
	first, second := n.children[0], newUnconditional(guard.False)
	if len(n.children) == 2 && n.children[1].condition == first.condition.Not() {
		second = n.children[1].union
	} else if len(n.children) > 1 {
		var union guard.Accumulator
		for _, child := range n.children {
			union.Add(table, child.runIndex, table.And(child.condition, child.union.toGuard(table)))
		}
		return newUnconditional(union.GetUnion(table))
	}
	otherwise := second.toGuard(table)
	if joined, isNarrowed := first.union.narrowConditional(table, first.condition, otherwise); isNarrowed {
		return joined
	}
	then := first.union.toGuard(table)
	if joined, isNarrowed := second.narrowConditional(table, first.condition.Not(), then); isNarrowed {
		return joined
	}
	return conditional{first.condition, then, otherwise}
}

// closeNodes joins the nodes of branch from depth on into their parents.
func closeNodes(table *guard.Table, branch []treeNode, depth int) []treeNode {
	for index := len(branch) - 1; index >= depth; index-- {
		node, parent := &branch[index], &branch[index-1]
		parent.children = append(parent.children, subtree{node.condition, node.runIndex, node.joinChildren(table)})
	}
	return branch[:depth]
}

func appendNode(branch []treeNode, condition guard.Guard, runIndex int) []treeNode {
	branch = slices.Grow(branch, 1)[:len(branch)+1]
	node := &branch[len(branch)-1]
	node.condition, node.runIndex, node.isCovered, node.children = condition, runIndex, false, node.children[:0]
	return branch
}

// Add joins path, from the run with the given index, to the union of key.
func (u *PathUnions[K]) Add(table *guard.Table, key K, runIndex int, path Path) {
	index := int(u.keys.InternValue(key))
	if index == len(u.branches) {
		u.branches = slices.Grow(u.branches, 1)[:index+1]
		u.branches[index] = appendNode(u.branches[index][:0], guard.True, 0)
	}
	branch, shared := u.branches[index], 0
	for shared < len(path) && shared+1 < len(branch) && branch[shared+1].condition == path[shared] {
		shared++
	}
	branch = closeNodes(table, branch, shared+1)
	for _, condition := range path[shared:] {
		branch = appendNode(branch, condition, runIndex)
	}
	branch[len(branch)-1].isCovered = true
	u.branches[index] = branch
}

// Drain calls visit with each key, in order of first appearance, and its union. It leaves u empty.
func (u *PathUnions[K]) Drain(table *guard.Table, visit func(key K, union guard.Guard)) {
	for index, key := range u.keys.values {
		visit(key, closeNodes(table, u.branches[index], 1)[0].joinChildren(table).toGuard(table))
	}
	u.keys.Clear()
	u.branches = u.branches[:0]
}

// CountKeys returns the number of keys that Drain would visit.
func (u *PathUnions[K]) CountKeys() int { return len(u.keys.values) }
