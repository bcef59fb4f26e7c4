package tally

import (
	"fmt"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// tallier holds the states and the categories of one job. It is immutable.
type tallier struct {
	layout
	table  *guard.Table
	guards []guard.Guard
	space  *statespace.Space
	// witnesses holds the persist nodes of each distinct state of a witness.
	witnesses []persistence.Set
}

func newTallier(graph *persistence.Graph, classes Classes, interrupt *statespace.Interrupt) (*tallier, error) {
	if len(classes.Guards.Roots) != len(classes.Categories) {
		return nil, inputError{fmt.Errorf("the classes have %d guards but %d categories", len(classes.Guards.Roots), len(classes.Categories))}
	}
	table := guard.NewTable(graph)
	guards, err := table.Import(classes.Guards)
	if err != nil {
		return nil, inputError{err}
	}
	t := &tallier{table: table, guards: guards, space: statespace.NewSpaceWithin(graph, table, guards, classes.Rewriting, interrupt)}
	t.HasCostlyGuards = !t.space.IsFullyRewritten
	for index, category := range classes.Categories {
		t.Categories = append(t.Categories, Category{FindingID: category.FindingID, Reason: category.Reason, Source: category.Source})
		t.TermEnds = append(t.TermEnds, t.space.GetTermCount(index+1))
		if category.Witness == nil {
			continue
		}
		term, err := t.space.FindTerm(category.Witness)
		if err != nil {
			return nil, inputError{fmt.Errorf("witness of category %d: %w", index, err)}
		}
		if term >= t.TermEnds[index] {
			return nil, inputError{fmt.Errorf("the witness of category %d (%s) does not satisfy its guard", index, category.FindingID)}
		}
		state := graph.NewSet()
		for node := range category.Witness.GetNodes() {
			if int(node) < graph.GetNodeCount() && graph.IsPersist(node) {
				state.Add(node)
			}
		}
		if !slices.ContainsFunc(t.witnesses, func(other persistence.Set) bool { return slices.Equal(other, state) }) {
			t.witnesses, t.WitnessTerms = append(t.witnesses, state), append(t.WitnessTerms, term)
		}
	}
	return t, nil
}

// newRegionPart returns the part of region with termCount terms.
func (t *tallier) newRegionPart(region statespace.Region, termCount int, counts map[int]*big.Int) part {
	return t.newPart(region, termCount, counts, func(index int) bool { return t.space.Contains(region, t.witnesses[index]) })
}

// addCounts adds the counts for a part with termCount terms, and reports whether workLimit sufficed.
func (t *tallier) addCounts(region statespace.Region, termCount int, counts map[int]*big.Int, workLimit int64, workBudget *statespace.WorkBudget) bool {
	workBudget.Limit = workBudget.Work + workLimit
	for _, count := range t.listTermCounts(termCount) {
		if counts[count] == nil && workBudget.Work < workBudget.Limit {
			counts[count] = t.space.Count(statespace.Selection{Region: region, TermCount: count}, workBudget)
		}
		if counts[count] == nil {
			return false
		}
	}
	return true
}

// newBatch returns the count of the states outside each prefix of the categories that has more than countedTerms terms.
func (t *tallier) newBatch(countedTerms int) *statespace.Batch {
	var variables []string
	var selections []statespace.Selection
	for _, termCount := range t.listUncounted(countedTerms) {
		variables, selections = append(variables, getVariable(termCount)), append(selections, statespace.Selection{TermCount: termCount})
	}
	return t.space.NewBatch(variables, selections)
}
