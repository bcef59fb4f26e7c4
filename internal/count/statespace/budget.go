package statespace

// WorkBudget measures and limits logical work, which is a deterministic function of the input. A unit of work takes
// about a nanosecond.
type WorkBudget struct {
	// Limit, if positive, is the value of Work past which a count is deferred.
	Limit           int64
	Work            int64
	SubproblemCount int64
	// Interrupt is nil unless the count runs within RunInterruptibly.
	Interrupt *Interrupt
}

func (b *WorkBudget) isExhausted() bool {
	b.Interrupt.abortIfSet()
	return b.Limit > 0 && b.Work > b.Limit
}

// getShare returns one of shareCount equal parts of the remaining work, or all of it if shareCount is 0.
func (b *WorkBudget) getShare(shareCount int) int64 {
	if b.Limit <= 0 {
		return 1 << 62
	}
	return (b.Limit - b.Work) / int64(max(1, shareCount))
}

// cost is the work of one step that reads some 64-bit words or list elements.
type cost struct{ fixed, perWord int }

func (c cost) getWork(wordCount int) int64 { return int64(c.fixed + c.perWord*wordCount) }

// The costs decide which states are over a budget, so a change to one can change the counts of such a job.
var (
	// Formulas.
	internFormulaCost = cost{300, 60}
	visitFormulaCost  = cost{60, 0}
	factorOperandCost = cost{40, 0}
	absorbOperandCost = cost{10, 0}
	loadNodeCost      = cost{60, 0}

	// Rows of a poset.
	rowCost       = cost{0, 1}
	rowPairCost   = cost{0, 2}
	searchRowCost = cost{8, 1}

	// Building and compacting a poset.
	newElementCost      = cost{400, 0}
	simplifyTermCost    = cost{500, 20}
	simplifyLiteralCost = cost{10, 2}
	simplifyChildCost   = cost{0, 8}
	mergeElementCost    = cost{400, 14}
	renumberElementCost = cost{200, 8}
	renumberTermCost    = cost{400, 8}
	renumberLiteralCost = cost{20, 0}

	// Search.
	subproblemCost     = cost{300, 0}
	scanTermCost       = cost{2, 1}
	rewriteTermCost    = cost{40, 4}
	startComponentCost = cost{20, 1}
	cacheLookupCost    = cost{80, 4}
	multiplyWordCost   = cost{2, 1}

	// Selecting a pivot.
	scorePivotCost     = cost{8, 2}
	scoreTermCost      = cost{20, 2}
	scoreClosureCost   = cost{20, 6}
	addBonusPairCost   = cost{3, 0}
	findCoverCost      = cost{4, 1}
	connectChainCost   = cost{10, 1}
	eliminateChainCost = cost{200, 1}
	scanChainCost      = cost{2, 1}

	// Factor graphs.
	linkChainsCost      = cost{60, 0}
	decomposeCost       = cost{1500, 350}
	newTransitionCost   = cost{600, 0}
	transitionCost      = cost{70, 8}
	scanScopeCost       = cost{4, 7}
	addStepFunctionCost = cost{25, 0}
	sumIntervalCost     = cost{70, 0}
	sumEdgeCost         = cost{400, 8}
	skipVariableCost    = cost{60, 2}

	// Deferring.
	cloneTermCost  = cost{400, 10}
	weighCountCost = cost{100, 0}
)

// A pass over a sparse problem visits each vertex, edge and term.
var passCost, passVertexCost, passEdgeCost, passTermCost = cost{200, 0}, cost{10, 0}, cost{4, 0}, cost{20, 0}

// The numbers of passes that the operations on a sparse problem take.
const (
	propagatePassCount = 2
	remainderPassCount = 3
	contractPassCount  = 2
	mergePassCount     = 5
	componentPassCount = 4
	foldPassCount      = 3
	closurePassCount   = 4
)

// addWork charges stepCount steps that each read wordCount words.
func (b *WorkBudget) addWork(c cost, stepCount, wordCount int) {
	b.Work += int64(stepCount) * c.getWork(wordCount)
}

func (b *WorkBudget) addPasses(passCount int, p *problem) {
	b.addWork(passCost, passCount, 0)
	b.addWork(passVertexCost, passCount*len(p.modules), 0)
	b.addWork(passEdgeCost, passCount*len(p.predecessors.targets), 0)
	b.addWork(passTermCost, passCount*len(p.terms), 0)
}
