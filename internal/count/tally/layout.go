package tally

import (
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/result/report"
)

// layout is what turns counts into verdicts. It needs neither the trace nor the guards.
type layout struct {
	// Categories have no witnesses.
	Categories []Category
	// TermEnds[i] is the number of terms of the categories up to and including i.
	TermEnds []int
	// WitnessTerms holds the first term that each distinct state of a witness satisfies.
	WitnessTerms []int
	// HasCostlyGuards is whether simplifying them has exhausted its share of the budget. Each further unit would repeat that
	// work, so the first one also tries the factor graph, and no count is split.
	HasCostlyGuards bool
}

// part is a region whose states are counted against the first TermCount terms. If that is all terms, the
// states that satisfy none passed. Otherwise they are over the budget, apart from the witnesses.
type part struct {
	Region    statespace.Region
	TermCount int
	// Remainders[i] is the number of states that satisfy no counted term of the first i categories. It is nil if
	// even the size of the region was over the budget. Such parts together hold the rest of the total.
	Remainders []*big.Int
	// Witnesses holds the indexes of the witnesses in the region that satisfy no counted term.
	Witnesses []int
}

func (p *part) getRemainder() *big.Int { return p.Remainders[len(p.Remainders)-1] }

// getTermEnd returns the number of terms of the first categoryCount categories.
func (l *layout) getTermEnd(categoryCount int) int {
	if categoryCount == 0 {
		return 0
	}
	return l.TermEnds[categoryCount-1]
}

func (l *layout) getTermCount() int { return l.getTermEnd(len(l.Categories)) }

// getCategoryIndex returns the category that a term belongs to.
func (l *layout) getCategoryIndex(term int) int {
	index, _ := slices.BinarySearch(l.TermEnds, term+1)
	return index
}

func (l *layout) isComplete(p *part) bool {
	return p.Remainders != nil && p.TermCount == l.getTermCount()
}

// listTermCounts returns the numbers of terms, ascending, whose counts make up a part with termCount terms.
func (l *layout) listTermCounts(termCount int) (termCounts []int) {
	for category := range len(l.Categories) + 1 {
		termCounts = append(termCounts, min(termCount, l.getTermEnd(category)))
	}
	return termCounts
}

// newPart takes its remainders from counts, which are by their numbers of terms.
func (l *layout) newPart(region statespace.Region, termCount int, counts map[int]*big.Int, holdsWitness func(index int) bool) part {
	p := part{Region: region, TermCount: termCount}
	if counts[0] != nil {
		for _, count := range l.listTermCounts(termCount) {
			p.Remainders = append(p.Remainders, counts[count])
		}
	}
	for index, term := range l.WitnessTerms {
		if term >= termCount && holdsWitness(index) {
			p.Witnesses = append(p.Witnesses, index)
		}
	}
	return p
}

// mergeUnsized returns parts, which must have total states, with those that have no remainders merged into one that has.
func (l *layout) mergeUnsized(parts []part, total *big.Int) (merged []part) {
	var rest part
	size := new(big.Int).Set(total)
	for _, p := range parts {
		if p.Remainders == nil {
			rest.Witnesses = append(rest.Witnesses, p.Witnesses...)
		} else {
			merged = append(merged, p)
			size.Sub(size, p.Remainders[0])
		}
	}
	if len(merged) < len(parts) {
		rest.Remainders = slices.Repeat([]*big.Int{size}, len(l.Categories)+1)
		merged = append(merged, rest)
	}
	return merged
}

// countUntallied returns how many of the total states of parts satisfy no counted term, and may satisfy another.
func (l *layout) countUntallied(parts []part, total *big.Int) *big.Int {
	sum := new(big.Int)
	for _, p := range l.mergeUnsized(parts, total) {
		if !l.isComplete(&p) {
			sum.Add(sum, p.getRemainder())
		}
	}
	return sum
}

// summarizeParts returns the verdicts of the total states of parts.
func (l *layout) summarizeParts(parts []part, total *big.Int) (summary report.Summary) {
	for _, p := range l.mergeUnsized(parts, total) {
		for index, category := range l.Categories {
			summary.Merge(category.summarizeStates(new(big.Int).Sub(p.Remainders[index], p.Remainders[index+1])))
		}
		if l.isComplete(&p) {
			summary.States.Passed = summary.States.Passed.Add(report.NewCount(p.getRemainder()))
			continue
		}
		for _, witness := range p.Witnesses {
			summary.Merge(l.Categories[l.getCategoryIndex(l.WitnessTerms[witness])].summarizeStates(big.NewInt(1)))
		}
		summary.Merge(l.getBudgetCategory(&p).summarizeStates(new(big.Int).Sub(p.getRemainder(), big.NewInt(int64(len(p.Witnesses))))))
	}
	return summary
}

// getBudgetCategory returns the category of the states of p that are over the budget.
func (l *layout) getBudgetCategory(p *part) Category {
	return Category{Reason: report.TallyBudgetReason, Source: l.Categories[l.getCategoryIndex(p.TermCount)].Source}
}

func (c Category) summarizeStates(stateCount *big.Int) (summary report.Summary) {
	switch count := report.NewCount(stateCount); {
	case count.IsZero():
	case c.FindingID != "":
		summary.States.Failed = count
		summary.Findings = []report.Finding{{ID: c.FindingID, FailedStates: count}}
	default:
		summary.States.Unexplorable = count
		summary.Unexplorable = []report.Unexplorable{{Reason: c.Reason, Source: c.Source, States: count}}
	}
	return summary
}
