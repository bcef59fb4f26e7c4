package lazy

import (
	"slices"

	"lakemoor.example/crashcut/sdk/fsview"
)

// mergeMovedNames returns entries of which as many are present as of the given ones, in each state of the flow. The listed
// names of one file become one entry if they exclude each other. That a rename preserves a count is otherwise a
// pigeonhole problem for the solver.
func (e *evaluator) mergeMovedNames(entries []guarded) []guarded {
	if len(entries) <= e.eagerLimit/2 || len(e.listedDirectories) == 0 {
		return entries
	}
	merged, indexes := make([]guarded, 0, len(entries)), map[any]int{}
	for _, entry := range entries {
		keys := e.listFileKeys(entry)
		index := len(merged)
		for _, key := range keys {
			if earlier, exists := indexes[key]; exists && e.simplifyCondition(e.And(merged[earlier].condition, entry.condition)) == never {
				index = earlier
				break
			}
		}
		if index == len(merged) {
			merged = append(merged, entry)
		} else {
			merged[index].condition = e.simplifyCondition(e.Unite(merged[index].condition, entry.condition))
		}
		for _, key := range keys {
			indexes[key] = index
		}
	}
	return merged
}

// listFileKeys returns the only inode and the name of entry if it is from a listing and its presence varies, and otherwise nil.
func (e *evaluator) listFileKeys(entry guarded) []any {
	name, _, isString := asString(entry.value)
	directory, isListed := e.listedDirectories[listedName{entry.condition, name}]
	if isPresent := e.applyFacts(entry.condition); !isString || !isListed || isPresent == always || isPresent == never {
		return nil
	}
	query := e.call.View.QueryName(directory, name)
	cases, _ := e.ListCases(query.Key, query.Function) // The keys only propose which entries to compare.
	keys := []any{name}
	for _, current := range cases {
		if node := fsview.DecodeNode(current.Value); node != (fsview.Node{}) && len(cases) <= 2 {
			keys = slices.Insert(keys, 0, any(node))
		}
	}
	return keys
}

// listedName is an entry of a listing.
type listedName struct {
	isPresent condition
	name      string
}

// addCounts returns left+right if both count entries and mergeMovedNames merges some of one with the other's. Otherwise it returns nil.
func (e *evaluator) addCounts(left, right number) value {
	if !left.isEntryCount() || !right.isEntryCount() {
		return nil
	}
	entries := slices.Concat(left.source.entries, right.source.entries)
	if len(e.mergeMovedNames(entries)) >= len(left.source.counted.conditions)+len(right.source.counted.conditions) {
		return nil
	}
	return e.countEntries(entries).addConstant(left.offset + right.offset).toValue()
}

// isEntryCount reports whether n is a result of countEntries plus n.offset, without clamping.
func (n number) isEntryCount() bool {
	return n.source != nil && n.source.entries != nil &&
		n.minimum == n.source.values[0]+n.offset && n.maximum == n.source.values[len(n.source.values)-1]+n.offset
}
