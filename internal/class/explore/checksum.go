package explore

import (
	"math"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/collision"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// This file holds what package verified asks of the class engine.

// HasLazyDisks reports whether the disks hold all images.
func (x *explorer) HasLazyDisks() bool { return x.mode == classMode }

// GetSectorSize returns the unit in which a crash can tear a write on server.
func (x *explorer) GetSectorSize(server int) int64 {
	return int64(x.table.GetGraph().Trace.Servers[server].SectorSize)
}

// checksumMatch is the result of MatchChecksum for all pairs.
type checksumMatch struct {
	undecided guard.Guard
	// The sum matches where one of conditions holds. contents[i] is nil, or the only content of conditions[i].
	conditions []guard.Guard
	contents   []collision.Content
}

// MatchChecksum reports whether the concatenated results of the elements have the checksum sum, with one decision per
// matching content instead of one per element. content may be nil for a match. Unless isDecided, the caller must
// read the elements. listFollowing returns those of the data after them. It is nil for a record, which is written
// together with its sum, so that the file has held every preimage. offset is that of the first element in its file.
// key identifies all arguments.
func (x *explorer) MatchChecksum(
	key string, algorithm checksum.Algorithm, sum checksum.Sum, offset int64, listElements, listFollowing func() []task.Element,
) (content []string, isMatch, isDecided bool) {
	match := getQueryResult(x, queryKey{checksumQuery, key}, func() *checksumMatch {
		return x.buildChecksumMatch(algorithm, sum, offset, listElements(), listFollowing)
	})
	if x.engine.BranchOnCondition(match.undecided) {
		return nil, false, false
	}
	for index, condition := range match.conditions {
		if x.engine.BranchOnCondition(condition) {
			return match.contents[index], true, true
		}
	}
	return nil, false, true
}

// pieceTable lists the results of consecutive elements.
type pieceTable struct {
	variants [][]string
	guards   [][]guard.Guard
	history  []collision.Change
	// failed is where an element returns an error.
	failed guard.Guard
}

func (x *explorer) listPieces(elements []task.Element) pieceTable {
	pieces := pieceTable{variants: make([][]string, len(elements)), guards: make([][]guard.Guard, len(elements)), failed: guard.False}
	killTimes := map[guard.Guard][]int32{}
	for piece, element := range elements {
		for result, condition := range x.getElement(element).VisitCases {
			if result.err != nil {
				pieces.failed = x.table.Union(pieces.failed, condition)
				continue
			}
			times := listKillTimes(x.table, condition, killTimes)
			for index := 0; index < len(times); index += 2 {
				pieces.history = append(pieces.history, collision.Change{Time: times[index], Piece: piece, Value: len(pieces.variants[piece])})
			}
			pieces.variants[piece], pieces.guards[piece] = append(pieces.variants[piece], result.value), append(pieces.guards[piece], condition)
		}
		if len(pieces.variants[piece]) == 0 {
			pieces.failed = guard.True
		}
	}
	return pieces
}

// isHistoryComplete reports whether a process kill can leave each variant, or one of which it is a zero-padded prefix.
func (p pieceTable) isHistoryComplete() bool {
	seenVariants := make([][]string, len(p.variants))
	for _, change := range p.history {
		seenVariants[change.Piece] = append(seenVariants[change.Piece], p.variants[change.Piece][change.Value])
	}
	for piece, variants := range p.variants {
		for _, variant := range variants {
			prefix := strings.TrimRight(variant, "\x00")
			if !slices.ContainsFunc(seenVariants[piece], func(seen string) bool { return strings.HasPrefix(seen, prefix) }) {
				return false
			}
		}
	}
	return true
}

// addFailedWrite adds the preimage of sum as a last version that no crash has, if a failed call has tried to write it at offset.
func (x *explorer) addFailedWrite(pieces *pieceTable, algorithm checksum.Algorithm, sum checksum.Sum, offset int64) {
	length := 0
	for _, variants := range pieces.variants {
		length += len(variants[0])
	}
	calls := x.table.GetGraph().Trace.Calls
	index := slices.IndexFunc(calls, func(call trace.Call) bool {
		start := int(offset - call.Offset)
		return call.HasFailed() && start >= 0 && start+length <= len(call.Data) && algorithm.ComputeSum(string(call.Data[start:][:length])) == sum
	})
	if index < 0 {
		return
	}
	data := string(calls[index].Data[offset-calls[index].Offset:])
	for piece, variants := range pieces.variants {
		written := data[:len(variants[0])]
		if data = data[len(written):]; !slices.Contains(variants, written) {
			pieces.variants[piece], pieces.guards[piece] = append(variants, written), append(pieces.guards[piece], guard.False)
		}
		pieces.history = append(pieces.history, collision.Change{Time: math.MaxInt32, Piece: piece, Value: slices.Index(pieces.variants[piece], written)})
	}
}

func (x *explorer) buildChecksumMatch(
	algorithm checksum.Algorithm, sum checksum.Sum, offset int64, elements []task.Element, listFollowing func() []task.Element,
) *checksumMatch {
	pieces := x.listPieces(elements)
	match := &checksumMatch{undecided: guard.True}
	if pieces.failed == guard.True {
		return match
	}
	x.addFailedWrite(&pieces, algorithm, sum, offset)
	mixtures := collision.NewMixtures(algorithm, pieces.variants, []int{len(elements)}, pieces.history)
	products, isDecided := mixtures.MatchStoredSum(sum, x.occursAtTear)
	if slices.ContainsFunc(products, func(product collision.Product) bool {
		if !product.MayBeChance {
			return false
		}
		condition, _ := x.describeProduct(pieces, product)
		return isFeasible(x.table, condition)
	}) {
		products, isDecided = slices.DeleteFunc(products, func(product collision.Product) bool { return product.MayBeChance }), false
	}
	switch {
	case isDecided || len(mixtures.FindVersions(sum)) > 0 || collision.IsResidue(algorithm, sum): // Undecided collisions must be enumerated.
	case listFollowing == nil:
		isDecided = pieces.isHistoryComplete()
	default:
		isDecided = collision.HasLongerPrefix(algorithm, x.getLatestContent(elements), x.getLatestContent(listFollowing()), sum)
	}
	if !isDecided {
		return match
	}
	match.undecided = pieces.failed
	for _, product := range products {
		condition, content := x.describeProduct(pieces, product)
		match.conditions, match.contents = append(match.conditions, condition), append(match.contents, content)
	}
	if slices.ContainsFunc(pieces.variants, func(variants []string) bool { return len(variants) > 1 }) {
		x.AddCoverage(algorithm.GetCoverage("phase " + x.getPhase().Name))
	}
	return match
}

// describeProduct returns the condition of product, and its content if it has only one.
func (x *explorer) describeProduct(pieces pieceTable, product collision.Product) (guard.Guard, collision.Content) {
	conjuncts, content, isUnique := make([]guard.Guard, 0, len(product.Factors)), make(collision.Content, product.PieceCount), true
	for _, factor := range product.Factors {
		alternatives := guard.False
		for _, assignment := range factor.Assignments {
			operands := make([]guard.Guard, len(assignment))
			for index, piece := range factor.Pieces {
				operands[index], content[piece] = pieces.guards[piece][assignment[index]], pieces.variants[piece][assignment[index]]
			}
			alternatives = x.table.Or(alternatives, x.table.And(operands...))
		}
		conjuncts, isUnique = append(conjuncts, alternatives), isUnique && len(factor.Assignments) == 1
	}
	if !isUnique {
		content = nil
	}
	return x.table.And(conjuncts...), content
}

// getLatestContent returns the first result of each element, which is the one that loses least.
func (x *explorer) getLatestContent(elements []task.Element) (content collision.Content) {
	for _, element := range elements {
		for result := range x.getElement(element).VisitCases {
			content = append(content, result.value)
			break
		}
	}
	return content
}

// EvaluateRecord is Evaluate for the read of a log record. The guard of each result that is not empty becomes an atom.
func (x *explorer) EvaluateRecord(key string, function func(task.Context) (string, error)) (string, error) {
	return x.readText(getQueryResult(x, queryKey{textQuery, key}, func() *textVariable {
		var cases branch.Cases[queryResult[string]]
		isEmpty := guard.True
		for result, condition := range x.exploreText(true, function).VisitCases {
			if result != (queryResult[string]{}) {
				condition = x.table.NewAtom(condition)
				cases.Add(result, condition)
				isEmpty = x.table.And(isEmpty, condition.Not())
			}
		}
		cases.Add(queryResult[string]{}, isEmpty)
		return cases.Build(x.table).MakeOpaque()
	}))
}
