package tally

import (
	"context"
	"iter"
	"math/big"
	"sort"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
)

// Verdict is passed, failed or unexplorable.
type Verdict string

// The verdicts.
const (
	Passed       Verdict = "passed"
	Failed       Verdict = "failed"
	Unexplorable Verdict = "unexplorable"
)

// GetVerdict returns the verdict of the states of c. The zero Category is that of the states that passed.
func (c Category) GetVerdict() Verdict {
	switch {
	case c.FindingID != "":
		return Failed
	case c.Reason != "":
		return Unexplorable
	default:
		return Passed
	}
}

// StateRange is a nonempty set of states of one category that have consecutive indexes.
type StateRange struct {
	Category Category
	// First is the index of the first state among all states of the verdict.
	First, Count *big.Int
	// GetCrash returns the state at a position from 0 to below Count, with a cut that has the verdict.
	GetCrash func(position *big.Int) persistence.Set
}

// Catalog numbers the states of each verdict of a job from 0. It is not safe for concurrent use.
type Catalog struct {
	tallier *tallier
	parts   []part
}

// NewCatalog repeats the tally of a job on all cores, so it finds the same states over the budget.
func NewCatalog(ctx context.Context, graph *persistence.Graph, classes Classes, options job.Options) (*Catalog, error) {
	return buildCatalog(ctx, graph, classes, getBudget(options, classes), defaultPolicy)
}

func buildCatalog(ctx context.Context, graph *persistence.Graph, classes Classes, budget int64, p policy) (*Catalog, error) {
	t, err := newTallier(graph, classes, nil)
	if err != nil {
		return nil, err
	}
	parts, err := t.runLocally(ctx, graph, classes, budget, p)
	for index, unsized := range parts {
		if unsized.Remainders == nil {
			parts[index] = t.newRegionPart(unsized.Region, 0, map[int]*big.Int{0: t.countRegion(unsized.Region, 0)})
		}
	}
	return &Catalog{t, parts}, err
}

// countRegion returns the number of states of region that satisfy none of the first termCount terms, with no budget.
func (t *tallier) countRegion(region statespace.Region, termCount int) *big.Int {
	return t.space.CountByAnyMethod(statespace.Selection{Region: region, TermCount: termCount})
}

// GetStates returns the number of states of each verdict.
func (c *Catalog) GetStates() report.States {
	states := c.tallier.summarizeParts(c.parts, new(big.Int)).States
	states.Total = states.GetReportedCount()
	return states
}

// ListClasses yields disjoint classes of the states of verdict in index order, starting with the one
// that holds the state with the index offset.
func (c *Catalog) ListClasses(verdict Verdict, offset *big.Int) iter.Seq[StateRange] {
	return func(yield func(StateRange) bool) {
		l := &lister{tallier: c.tallier, offset: offset, next: new(big.Int), yield: yield}
		for index, category := range c.tallier.Categories {
			for _, p := range c.parts {
				if category.GetVerdict() == verdict && !l.listCategory(&p, index) {
					return
				}
			}
		}
		for _, p := range c.parts {
			if !l.listRemainder(&p, verdict) {
				return
			}
		}
	}
}

// lister is one iteration of ListClasses. Its methods return false once yield has.
type lister struct {
	*tallier
	offset *big.Int
	next   *big.Int // The index of the next state.
	yield  func(StateRange) bool
}

// skipStates advances past count states, and returns true, unless one of them is to be listed.
func (l *lister) skipStates(count *big.Int) bool {
	end := new(big.Int).Add(l.next, count)
	if count.Sign() != 0 && end.Cmp(l.offset) > 0 {
		return false
	}
	l.next = end
	return true
}

func (l *lister) listClass(class StateRange) bool {
	if l.skipStates(class.Count) {
		return true
	}
	class.First, l.next = l.next, new(big.Int).Add(l.next, class.Count)
	return l.yield(class)
}

func (l *lister) newClass(category int, count *big.Int, getState func(*big.Int) persistence.Set) StateRange {
	return StateRange{Category: l.Categories[category], Count: count, GetCrash: func(position *big.Int) persistence.Set {
		return findCut(l.table, l.guards[category], getState(position))
	}}
}

// listCategory lists a class for each term of the category: the states that satisfy it and no earlier
// one. A binary search skips the terms with no state to list.
func (l *lister) listCategory(p *part, category int) bool {
	term := min(p.TermCount, l.getTermEnd(category))
	end := min(p.TermCount, l.getTermEnd(category+1))
	remainders := map[int]*big.Int{term: p.Remainders[category], end: p.Remainders[category+1]}
	countBetween := func(first, end int) *big.Int {
		for _, termCount := range [2]int{first, end} {
			if remainders[termCount] == nil {
				remainders[termCount] = l.countRegion(p.Region, termCount)
			}
		}
		return new(big.Int).Sub(remainders[first], remainders[end])
	}
	for !l.skipStates(countBetween(term, end)) {
		skippable := new(big.Int).Sub(l.offset, l.next)
		listed := term + sort.Search(end-term, func(index int) bool {
			count := countBetween(term, term+index+1)
			return count.Sign() != 0 && count.Cmp(skippable) > 0
		})
		l.skipStates(countBetween(term, listed))
		states := l.space.NewList(statespace.Selection{Region: p.Region, TermCount: listed, SatisfiesNextTerm: true})
		if !l.listClass(l.newClass(category, countBetween(listed, listed+1), states.GetState)) {
			return false
		}
		term = listed + 1
	}
	return true
}

// listRemainder lists the states of p that satisfy no counted term.
func (l *lister) listRemainder(p *part, verdict Verdict) bool {
	states := l.space.NewList(statespace.Selection{Region: p.Region, TermCount: p.TermCount})
	remainder := StateRange{Count: p.getRemainder(), GetCrash: func(position *big.Int) persistence.Set {
		return findCut(l.table, guard.True, states.GetState(position))
	}}
	if !l.isComplete(p) {
		for _, index := range p.Witnesses {
			state := l.witnesses[index]
			class := l.newClass(l.getCategoryIndex(l.WitnessTerms[index]), big.NewInt(1), func(*big.Int) persistence.Set { return state })
			if class.Category.GetVerdict() == verdict && !l.listClass(class) {
				return false
			}
			states.Omit(state)
		}
		remainder.Category = l.getBudgetCategory(p)
		remainder.Count = new(big.Int).Sub(remainder.Count, states.GetOmittedCount())
	}
	return remainder.Category.GetVerdict() != verdict || l.listClass(remainder)
}
