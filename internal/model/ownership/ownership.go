// Package ownership assigns paths and mark labels to the ranks of a trace, by the numbers in their names.
//
// The assignment is only a prediction. Its users verify that each rank's restart and check stay within its names, and they
// are sound for any assignment in which a name has the owner of its directory, if that has one.
package ownership

import (
	"path"
	"strconv"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/sdk/trace"
)

// Shared is the owner of a name that belongs to no rank.
const Shared = -1

// Table is the assignment for one trace. It is immutable.
type Table struct {
	RankCount int
	// paths and labels have an element for each template that the calls after the setup use.
	paths, labels templates
}

// templates maps a name without its numbers to the position of the number that selects the owner.
type templates map[string]*template

type template struct {
	// owners has one element per number of the name, which maps its values to ranks. It is nil if two ranks use one value.
	owners []map[string]int
	// position indexes owners, or is Shared.
	position int
}

// NewTable returns the assignment for t, or nil unless several ranks have paths of their own and keep their files there.
func NewTable(t *trace.Trace) *Table {
	table := &Table{len(t.Processes) - len(t.Servers), templates{}, templates{}}
	for index := range t.Calls {
		switch call := &t.Calls[index]; {
		case call.Begin == trace.None:
		case call.Name == "mark":
			table.labels.addUse(call.Path, int(call.Rank))
		default:
			table.paths.addUse(call.Path, int(call.Rank))
			table.paths.addUse(call.NewPath, int(call.Rank))
		}
	}
	if table.labels.selectPositions(); !table.paths.selectPositions() || table.hasOwnerChange(t.Calls) {
		return nil
	}
	return table
}

// listPrefixes returns the directories of name from the outermost on, and name.
func listPrefixes(name string) (prefixes []string) {
	for index := 1; index < len(name); index++ {
		if name[index] == '/' {
			prefixes = append(prefixes, name[:index])
		}
	}
	return append(prefixes, name)
}

func (s templates) addUse(name string, rank int) {
	for _, prefix := range listPrefixes(name) {
		key, numbers := numbered.SplitNumbers(prefix)
		if s[key] == nil {
			s[key] = &template{position: Shared}
			for range numbers {
				s[key].owners = append(s[key].owners, map[string]int{})
			}
		}
		for position, owners := range s[key].owners {
			if owner, isUsed := owners[numbers[position]]; isUsed && owner != rank {
				s[key].owners[position] = nil
			} else if owners != nil {
				owners[numbers[position]] = rank
			}
		}
	}
}

// selectPositions reports whether some template has several owners.
func (s templates) selectPositions() (hasOwners bool) {
	for _, current := range s {
		for position, owners := range current.owners {
			ranks := map[int]bool{}
			for _, rank := range owners {
				ranks[rank] = true
			}
			if len(ranks) > 1 {
				current.position, hasOwners = position, true
				break
			}
		}
	}
	return hasOwners
}

func (s templates) getOwner(name string) int {
	for _, prefix := range listPrefixes(name) {
		key, numbers := numbered.SplitNumbers(prefix)
		switch known := s[key]; {
		case known == nil && len(numbers) > 0:
			// Only the setup or the restart makes this name.
			if rank, err := strconv.Atoi(numbers[len(numbers)-1]); err == nil {
				return rank
			}
		case known != nil && known.position != Shared:
			if rank, isUsed := known.owners[known.position][numbers[known.position]]; isUsed {
				return rank
			}
		}
	}
	return Shared
}

// GetPathOwner returns a rank of the trace, or Shared.
func (t *Table) GetPathOwner(name string) int {
	return t.limitOwner(t.paths.getOwner(path.Clean(name)))
}

// GetLabelOwner returns a rank of the trace, or Shared.
func (t *Table) GetLabelOwner(label string) int { return t.limitOwner(t.labels.getOwner(label)) }

func (t *Table) limitOwner(owner int) int {
	if owner >= t.RankCount {
		return Shared
	}
	return owner
}

// GetCallOwner returns the owner of the path or the label of call.
func (t *Table) GetCallOwner(call *trace.Call) int {
	if call.Name == "mark" {
		return t.GetLabelOwner(call.Path)
	}
	return t.GetPathOwner(call.Path)
}

// callSize is the part of the result of MeasureRanks that one call adds besides its data.
const callSize = 24

// Each evaluation of a group loads the whole trace, so there are about groupLimit groups at most.
const groupLimit = 16

// GroupRanks divides the ranks of recorded into ranges whose sizes add up to about minGroupSize or more. The size of a rank is the
// pages that the calls write to its paths, plus callSize for each call. It returns nil unless there are several groups.
func GroupRanks(recorded *trace.Trace, minGroupSize int64) (groups [][]int) {
	owners := NewTable(recorded)
	if owners == nil {
		return nil
	}
	sizes, total := make([]int64, owners.RankCount), int64(0)
	for index := range recorded.Calls {
		if owner := owners.GetCallOwner(&recorded.Calls[index]); owner != Shared {
			size := callSize + int64(len(recorded.Calls[index].Data))/trace.PageSize
			sizes[owner], total = sizes[owner]+size, total+size
		}
	}
	groupSize := max(minGroupSize, total/groupLimit)
	sum := groupSize
	for rank, size := range sizes {
		if sum += size; sum >= groupSize {
			groups, sum = append(groups, nil), size
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], rank)
	}
	if len(groups) < 2 {
		return nil
	}
	return groups
}
